# The workday at full size

## Questions that need several machines

One 32-core machine carries about a twentieth of the workday with its clients, and cannot hold the stored documents.

1. **The busiest region at its true density.** Mexico City has 5% of the users, and Monterrey gets 8% of all replicas. Do two two-core nodes a site carry
   37,000 sessions and 800,000 replicas each, and how long does loading take there? That is 12.6% of the load on 18 edge sites, and it needs about 50 busy cores.
2. **The whole workday,** on 606 nodes: are the scenario's bounds met, and where does the time go? Then the bad day.

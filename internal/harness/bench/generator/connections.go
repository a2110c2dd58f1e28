package generator

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/bench/workload"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/security/auth"
)

// maxSharedConnections bounds the connections of all shared clients, unless there are more nodes.
const maxSharedConnections = 1000

// tokenMargin covers the parts of a run before and after its measured duration.
const tokenMargin = 24 * time.Hour

// anyNode is the destination.nodeIndex of a connection that prefers no node.
const anyNode = -1

// destination is the node that a member's own client would prefer. Only members with the same
// destination share a connection, so that sharing does not change the path of their edits.
type destination struct{ site, nodeIndex int }

// connection is one client.Client, which one or more members use.
type connection struct {
	pool *connectionPool
	// user is the first of its users. The others have the same delays.
	user workload.User
	// siteRTT is the RTT from user to its own site.
	siteRTT     time.Duration
	destination destination
	// memberCount is guarded by the pool's mutex.
	memberCount, capacity int
	// isLost drops all traffic without telling the node, as when a laptop sleeps.
	isLost atomic.Bool
	// claims is nil if the client uses Job.Token.
	claims              *auth.Claims
	hasToken, hasOpened atomic.Bool
	// isPlainYjs is set if a yjsClient without the wrapper dials through the connection, which then has no client.Client.
	isPlainYjs      bool
	disablesStandby bool
	// getClient connects on first use, so that a generator does not dial everything at once.
	getClient func() *client.Client
}

// endpoint is a node that clients dial.
type endpoint struct {
	faults.Node
	// isRemote is set for a node on another host.
	isRemote bool
}

// connectionPool creates connections that have their users' delays.
type connectionPool struct {
	generator *generator
	// sortedURLs[site] lists the site's nodes by key range, and siteLists[site] every site by its distance.
	sortedURLs     [][]string
	siteLists      []func() []client.Site
	nodesByAddress map[string]endpoint
	tlsConfig      *tls.Config

	mutex sync.Mutex
	// available holds the connections that have capacity for a member.
	available map[destination][]*connection
	// shared holds the connections of clients without a lasting session, which take turns.
	shared     map[destination][]*connection
	sharedUses map[destination]int
	random     *rand.Rand
}

func newConnectionPool(g *generator) *connectionPool {
	pool := &connectionPool{
		generator: g, nodesByAddress: map[string]endpoint{}, random: g.world.NewRandom("shared connections", g.job.Index),
		available: map[destination][]*connection{}, shared: map[destination][]*connection{}, sharedUses: map[destination]int{},
	}
	pool.tlsConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	pool.tlsConfig.RootCAs.AppendCertsFromPEM(g.job.AuthorityPEM)
	for site, urls := range g.job.ClientURLs {
		for index, url := range urls {
			_, address, _ := strings.Cut(url, "://")
			pool.nodesByAddress[address] = endpoint{faults.GetNode(g.world, site, index), g.job.NodeHosts[site][index] != g.job.HostIndex}
		}
		pool.sortedURLs = append(pool.sortedURLs, sortByRange(urls))
		pool.siteLists = append(pool.siteLists, sync.OnceValue(func() []client.Site { return pool.listSites(site) }))
	}
	return pool
}

// sortByRange puts the URLs of a site's nodes in the order that clients expect.
func sortByRange(urls []string) (sorted []string) {
	for _, index := range workload.ListNodesByRange(len(urls)) {
		sorted = append(sorted, urls[index])
	}
	return sorted
}

func (p *connectionPool) listSites(origin int) []client.Site {
	var sites []client.Site
	for _, index := range p.generator.world.Neighbours[origin] {
		site := p.generator.world.Sites[index]
		sites = append(sites, client.Site{Name: site.Name, FailureDomain: site.FailureDomain, URLs: p.sortedURLs[index]})
	}
	return sites
}

// getToken is the client's backend. It returns "" if the nodes require no token.
func (c *connection) getToken(_ context.Context, documentID string) (string, error) {
	job := c.pool.generator.job
	if c.claims == nil && c.pool.generator.faults.hasOwnProbeTenant(documentID) {
		claims := &auth.Claims{Document: &documentID, Permissions: []auth.Permission{auth.Write}}
		claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(job.Scenario.Topology.TokenLifetime.Duration))
		return auth.SignToken(job.TokenKey, claims)
	}
	if c.claims == nil || job.Token == "" {
		return job.Token, nil
	}
	lifetime := job.Scenario.Topology.TokenLifetime.Duration
	if lifetime == 0 {
		lifetime = job.Scenario.Duration.Duration + tokenMargin
	} else if !c.hasToken.Swap(true) {
		// A user's first token may be of any age, so that those of the initial users do not expire together.
		lifetime -= rand.N(lifetime - scenario.MinTokenLifetime + 1)
	}
	claims := *c.claims
	claims.Document, claims.ExpiresAt = &documentID, jwt.NewNumericDate(time.Now().Add(lifetime))
	return auth.SignToken(job.TokenKey, &claims)
}

// takeHandshakeRoundTrips returns the round trips that precede the connection's first open, and afterwards 0.
func (c *connection) takeHandshakeRoundTrips() int {
	switch {
	case c.hasOpened.Swap(true):
		return 0
	case c.pool.generator.job.Scenario.Topology.ClientTLS:
		return 3
	default:
		return 2
	}
}

func (p *connectionPool) newConnection(plan workload.Member, documentID string) *connection {
	c := &connection{
		pool: p, user: plan.User, siteRTT: p.generator.world.GetUserRTT(plan.User, plan.Site),
		capacity: p.generator.job.Scenario.Topology.SessionsPerConnection, disablesStandby: p.generator.job.Scenario.Topology.DisableStandby,
	}
	if plan.HasOwnToken() {
		c.claims = &auth.Claims{Permissions: []auth.Permission{auth.Read}, Placement: new(!plan.IsBot)}
		if c.claims.Subject = plan.Subject; plan.IsEditor {
			c.claims.Permissions = []auth.Permission{auth.Write, auth.Snapshot}
		}
	}
	c.getClient = sync.OnceValue(func() *client.Client {
		config := client.Config{DocumentID: documentID, Dial: c.dialNode, TLSConfig: p.tlsConfig, DisableStandby: c.disablesStandby}
		for _, site := range plan.SeedSites {
			config.URLs = append(config.URLs, p.sortedURLs[site][0])
		}
		if config.URLs == nil {
			config.Sites = p.siteLists[plan.Site]()
		}
		if p.generator.job.Token != "" {
			config.Token = c.getToken
		}
		created, err := client.New(config)
		if err != nil {
			panic(fmt.Sprintf("the job's client URLs are invalid: %v", err))
		}
		return created
	})
	return c
}

// acquireConnection returns a connection to the user's site for one member.
func (p *connectionPool) acquireConnection(m *member) *connection {
	user, documentID := m.plan.User, ""
	target := destination{user.Site, anyNode}
	if m.plan.IsEditor {
		documentID = m.document.plan.ID
		target.nodeIndex = protocol.SelectNodeIndex(documentID, len(p.sortedURLs[user.Site]))
	}
	if m.plan.HasOwnToken() || m.plan.SeedSites != nil || m.plan.MayVanish || m.yjs != nil {
		c := p.newConnection(m.plan, documentID)
		c.destination, c.capacity, c.memberCount, c.isPlainYjs = target, 1, 1, m.yjs != nil && m.document.plan.Group.DisableWrapper
		p.generator.recorder.addConnections(1)
		return c
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	available := p.available[target]
	if len(available) == 0 {
		available = append(available, p.newConnection(m.plan, documentID))
		available[0].destination = target
		p.generator.recorder.addConnections(1)
	}
	c := available[len(available)-1]
	c.memberCount++
	if c.isFull() {
		available = available[:len(available)-1]
	}
	p.available[target] = available
	return c
}

func (p *connectionPool) releaseConnection(c *connection) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	available := p.available[c.destination]
	if c.isFull() {
		available = append(available, c)
	}
	c.memberCount--
	if c.memberCount == 0 {
		available = slices.DeleteFunc(available, func(other *connection) bool { return other == c })
		if !c.isPlainYjs {
			c.getClient().Close()
		}
		p.generator.recorder.addConnections(-1)
	}
	p.available[c.destination] = available
}

// getSharedClient returns a connection to the node of site that a client of documentID would choose. It holds no state about any document.
func (p *connectionPool) getSharedClient(site int, documentID string) *client.Client {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	target := destination{site, protocol.SelectNodeIndex(documentID, len(p.sortedURLs[site]))}
	index := p.sharedUses[target] % max(1, min(2, maxSharedConnections/len(p.nodesByAddress)))
	p.sharedUses[target]++
	if index == len(p.shared[target]) {
		shared := p.newConnection(workload.Member{User: p.generator.world.DrawUser(p.random, site, 0)}, documentID)
		shared.disablesStandby, p.shared[target] = true, append(p.shared[target], shared)
	}
	return p.shared[target][index].getClient()
}

func (c *connection) isFull() bool { return c.memberCount == c.capacity }

func (c *connection) getRTT(site int) time.Duration {
	if site == c.user.Site {
		return c.siteRTT
	}
	return c.pool.generator.world.GetUserRTT(c.user, site)
}

func (c *connection) dialNode(ctx context.Context, _, address string) (net.Conn, error) {
	if c.isLost.Load() {
		return nil, net.ErrClosed // A suspended device does not dial.
	}
	g, node := c.pool.generator, c.pool.nodesByAddress[address]
	path := emulation.Path{RTT: c.getRTT(node.Site), Jitter: g.job.Scenario.Topology.Jitter}
	if node.isRemote {
		path.RTT = max(0, path.RTT-g.job.HostRTT)
	}
	isolations := slices.DeleteFunc(slices.Clone(g.faults.faults), func(f *trackedFault) bool { return !f.Clients || !f.targets[node.Node] })
	path.IsBlocked = c.isLost.Load
	if len(isolations) > 0 {
		path.IsBlocked = func() bool {
			now := g.getTime()
			return c.isLost.Load() || slices.ContainsFunc(isolations, func(f *trackedFault) bool { return f.Start <= now && now < f.End })
		}
	}
	return emulation.DialClient(ctx, address, path)
}

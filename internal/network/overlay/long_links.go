package overlay

import (
	"math"
	"math/rand/v2"
	"time"
)

// octaveCount is the number of ring distance octaves with a long link, enough for 2^24 sites.
const octaveCount = 24

// drawIdealIDs draws one ideal ID in each direction for each octave of ring distance, farthest
// first. That is a stratified sample of the harmonic distribution, which leaves no octave empty.
func drawIdealIDs(random *rand.Rand, origin uint64) []uint64 {
	idealIDs := make([]uint64, 0, len(directions)*octaveCount)
	for octave := range octaveCount {
		for _, step := range directions {
			distance := uint64(math.Exp2(float64(62-octave) + random.Float64()))
			idealIDs = append(idealIDs, origin+uint64(step)*distance)
		}
	}
	return idealIDs
}

// listIdealIDs returns the ideal IDs that lie beyond the ring neighbours: about 2 log2(sites).
func (t *table) listIdealIDs() []uint64 {
	span := uint64(math.MaxUint64)
	for _, sites := range t.adjacent {
		if len(sites) > 0 {
			span = min(span, computeRingDistance(t.overlay.local.ringID, sites[len(sites)-1].ringID))
		}
	}
	var idealIDs []uint64
	for _, idealID := range t.idealIDs {
		if computeRingDistance(t.overlay.local.ringID, idealID) > span {
			idealIDs = append(idealIDs, idealID)
		}
	}
	return idealIDs
}

func (t *table) selectLongLinks() []*Site {
	return t.overlay.sites.ring.selectHolders(t.overlay.local, t.listIdealIDs(), func(site *Site) time.Duration { return site.rtt })
}

// selectHolders returns the holders of origin's long links. A holder is the fastest live site whose
// distance from the ideal ID is within a third of the link's length, or else the closest one.
func (r ring) selectHolders(origin *Site, idealIDs []uint64, getRTT func(*Site) time.Duration) []*Site {
	var holders []*Site
	for _, idealID := range idealIDs {
		tolerance := computeRingDistance(origin.ringID, idealID) / 3
		var fastest, closest *Site
		for _, step := range directions {
			for site := range r.iterateFrom(idealID, step) {
				isOutside := computeRingDistance(site.ringID, idealID) > tolerance
				if isOutside && fastest != nil {
					break
				}
				// IsLive comes last, because it misses the CPU cache.
				if site == origin || fastest != nil && getRTT(site) >= getRTT(fastest) || !site.IsLive() {
					continue
				}
				if isOutside {
					if closest == nil || isCloser(site, closest, idealID) {
						closest = site
					}
					break
				}
				fastest = site
			}
		}
		if fastest == nil {
			fastest = closest
		}
		holders = appendUnique(holders, fastest)
	}
	return holders
}

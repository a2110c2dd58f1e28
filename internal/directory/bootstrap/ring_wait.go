package bootstrap

import (
	"errors"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/network/overlay"
)

// ringWaitTimeout ends the wait for a complete ring while nodes keep joining.
const ringWaitTimeout = 20 * time.Second

// InitializeOnCompleteRing is Initialize for a caller that does not know which nodes are running. Seeds that start
// together may each form a ring first, and another node may be between two dials of its seeds. So it first waits until
// two crawls of the ring, with a dial of every seed and overlay.JoinDelay between them, find the same nodes.
func (i *Initializer) InitializeOnCompleteRing(done func(error)) {
	i.compareCrawls(nil, i.Env.Clock.Now()+ringWaitTimeout, done)
}

func (i *Initializer) compareCrawls(previousNames []string, deadline time.Duration, done func(error)) {
	if i.Membership.ClusterID() != 0 || !i.Overlay.IsJoined() {
		i.Initialize(done)
		return
	}
	i.Overlay.CrawlSites(func(reached, _ []*overlay.Site) {
		var names []string
		for _, site := range reached {
			for _, node := range site.Nodes() {
				names = append(names, node.Node.Name)
			}
		}
		switch {
		case slices.Equal(names, previousNames):
			i.Initialize(done)
		case previousNames != nil && i.Env.Clock.Now() >= deadline:
			done(errors.New("nodes are still joining the ring: try again when all have started"))
		default:
			i.Overlay.RedialSeeds()
			i.Env.Clock.AfterFunc(overlay.JoinDelay, func() { i.compareCrawls(names, deadline, done) })
		}
	})
}

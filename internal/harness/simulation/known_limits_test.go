package simulation

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"


	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/storage/memory"
)

// checkFormerVotersRefuse returns an error if site acknowledges an edit although the document has moved away.
// The monitor may report that first, so the run continues past its violations.
func (s *script) checkFormerVotersRefuse(site string) error {
	s.requireNoViolation()
	if isAcknowledged := s.startWrite(site); s.RunUntil(10*time.Second, isAcknowledged) {
		return errors.New("the former voters acknowledged an edit, so the document has two owners")
	}
	return nil
}

// removeStoredSites returns image as it would be if sites had joined after the last save of the routing table.
func removeStoredSites(image world.Image, sites string) world.Image {
	return image.EditCopy(func(store *memory.Store) {
		key := disk.TableNode.Key("overlay")
		value, _ := store.Get(key)
		state := disk.Decode[wire.OverlayState](value)
		state.Sites = slices.DeleteFunc(state.Sites, func(site *wire.SiteReport) bool { return strings.Contains(sites, site.Name) })
		store.Set(key, disk.Encode(state))
	})
}

func TestUpgradeWaitsForVotersThatNoStartedNodeKnows(t *testing.T) {
	s := newScript(t)
	images := map[*world.Node]world.Image{}
	for _, node := range s.getNodes("ABC") {
		images[node] = copyAsFormat2(node)
	}
	s.moveUnregistered()
	for _, node := range s.Nodes() {
		if isAtSite(node, "ABC") {
			s.rollBackDisk(node, removeStoredSites(images[node], "DEF"))
		} else {
			node.Disk.RollBack(removeStoredSites(copyAsFormat2(node), "DEF"))
		}
	}
	s.rules = nil
	for _, node := range s.listNodes(func(node *world.Node) bool { return !isAtSite(node, "DEF") }) {
		node.Start()
	}
	knownbug.ExpectFailure(t, s.checkFormerVotersRefuse("A"))
}


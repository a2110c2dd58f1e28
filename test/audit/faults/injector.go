package faults

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"syscall"
	"time"
)

// injector runs one sequence of random faults until the end of a round.
type injector struct {
	*Cluster
	random *rand.Rand
	endAt  time.Time
}

func (i *injector) repeatFault(inject func() error) error {
	for {
		time.Sleep(i.drawDuration() / 2)
		if !time.Now().Before(i.endAt) {
			return nil
		}
		if err := inject(); err != nil {
			return err
		}
	}
}

// drawDuration covers faults that end before a suspicion, after a failover, and after a repair.
func (i *injector) drawDuration() time.Duration {
	limit := []time.Duration{500 * time.Millisecond, 3 * time.Second, 10 * time.Second}[i.random.IntN(3)]
	return min(time.Duration(i.random.Int64N(int64(limit))), time.Until(i.endAt)).Round(time.Millisecond) + 50*time.Millisecond
}

// selectNodes returns a random node and the others that isRelated accepts.
func (i *injector) selectNodes(isRelated func(a, b *Node) bool) []*Node {
	first := i.Nodes[i.random.IntN(len(i.Nodes))]
	return slices.DeleteFunc(slices.Clone(i.Nodes), func(node *Node) bool { return node != first && !isRelated(first, node) })
}

func (i *injector) selectSiteOrNode() []*Node {
	isWholeSite := i.random.IntN(3) > 0
	return i.selectNodes(func(a, b *Node) bool { return isWholeSite && a.Site == b.Site })
}

func (i *injector) repeatProcessFaults() error {
	return i.repeatFault(func() error {
		switch nodes, duration := i.selectSiteOrNode(), i.drawDuration(); i.random.IntN(7) {
		case 0:
			return i.crashNodes("crash", nodes, duration, (*Node).keepDisk)
		case 1:
			return i.crashNodes("power loss", nodes, duration, (*Node).dropUnsyncedWrites)
		case 2:
			nodes = i.selectNodes(func(_, _ *Node) bool { return i.random.IntN(3) == 0 })
			return i.crashNodes("power loss", nodes, duration/4, (*Node).dropUnsyncedWrites)
		case 3:
			return i.restartNodes(nodes, duration)
		case 4:
			return i.drainSite(nodes[0], duration)
		default:
			return i.pauseNodes(nodes, duration)
		}
	})
}

func (i *injector) repeatConditions() error {
	return i.repeatFault(func() error {
		added := &condition{Nodes: getNames(i.selectSiteOrNode())}
		switch i.random.IntN(8) {
		case 0:
			added.SyncDelay = i.drawDuration()
		case 1:
			added.LinkDelay, added.ClockOffset = i.drawDuration()/4, time.Duration(i.random.IntN(7200)-3600)*time.Second
		case 2:
			added.Isolate, added.OneWay = true, true
		case 3:
			added.Isolate, added.PeerSites = true, i.drawPartition().PeerSites
		case 4:
			added = i.drawPartition()
		default:
			added.Isolate = true
		}
		return i.applyCondition(added, i.drawDuration())
	})
}

func (i *injector) repeatFullDisks() error {
	return i.repeatFault(func() error {
		isFull := i.random.IntN(3) == 0
		return i.applyCondition(&condition{Nodes: getNames(i.selectSiteOrNode()), DiskFull: isFull, DiskLow: !isFull}, i.drawDuration())
	})
}

// repeatOneWayCuts delays requests for long enough that their sender tries another path, and heals the
// link before it closes the connection. The abandoned attempts then arrive late.
func (i *injector) repeatOneWayCuts() error {
	return i.repeatFault(func() error {
		cut := &condition{Isolate: true, OneWay: true, PeerSites: []string{i.selectSiteOrNode()[0].Site}}
		cut.Nodes = getNames(i.selectNodes(func(_, _ *Node) bool { return i.random.IntN(3) == 0 }))
		return i.applyCondition(cut, time.Duration(300+i.random.IntN(1200))*time.Millisecond)
	})
}

// drawPartition separates the sites into two random sides.
func (i *injector) drawPartition() *condition {
	partition := &condition{Isolate: true}
	for _, node := range i.selectNodes(func(_, _ *Node) bool { return i.random.IntN(3) == 0 }) {
		partition.PeerSites = append(partition.PeerSites, node.Site)
	}
	for _, node := range i.Nodes {
		if !slices.Contains(partition.PeerSites, node.Site) {
			partition.Nodes = append(partition.Nodes, node.Name)
		}
	}
	return partition
}

func (c *Cluster) crashNodes(description string, nodes []*Node, downtime time.Duration, changeDisk func(*Node) error) error {
	return runConcurrently(nodes, func(node *Node) error {
		node.faultMutex.Lock()
		defer node.faultMutex.Unlock()
		c.logger.Printf("%s: %s for %v", node.Name, description, downtime)
		// Stale marks would let a later power loss truncate files that the next process has synced.
		err := errors.Join(node.stopProcess(syscall.SIGKILL), changeDisk(node), clearDirectory(node.getMarkDirectory()))
		time.Sleep(downtime)
		return errors.Join(err, node.startProcess())
	})
}

// restartNodes stops the nodes gracefully.
func (c *Cluster) restartNodes(nodes []*Node, downtime time.Duration) error {
	return runConcurrently(nodes, func(node *Node) error {
		node.faultMutex.Lock()
		defer node.faultMutex.Unlock()
		c.logger.Printf("%s: stop for %v", node.Name, downtime)
		err := node.stopProcess(syscall.SIGTERM)
		time.Sleep(downtime)
		return errors.Join(err, node.startProcess())
	})
}

// drainSite starts a drain of the node's site, which other faults may prevent, and cancels it.
func (c *Cluster) drainSite(node *Node, duration time.Duration) error {
	_, err := node.callAdmin(http.MethodPost, "/v1/drain", fmt.Sprintf(`{"site": %q}`, node.Site))
	c.logger.Printf("%s: drain for %v: %v", node.Site, duration, err)
	time.Sleep(duration)
	return waitUntilSuccess(func() error {
		if c.IsRemoved(node.Site) {
			return nil
		}
		_, err := node.callAdmin(http.MethodPost, "/v1/drain", fmt.Sprintf(`{"site": %q, "cancel": true}`, node.Site))
		return err
	})
}

func (c *Cluster) pauseNodes(nodes []*Node, duration time.Duration) error {
	return runConcurrently(nodes, func(node *Node) error {
		defer c.logger.Printf("%s: end of a pause of %v", node.Name, duration)
		return node.pauseProcess(duration)
	})
}

func getNames(nodes []*Node) (names []string) {
	for _, node := range nodes {
		names = append(names, node.Name)
	}
	return names
}

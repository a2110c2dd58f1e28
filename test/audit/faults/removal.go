package faults

import (
	"errors"
	"slices"
	"syscall"
	"time"
)

// removeSite starts a graceful removal, and declares the site lost if that does not finish in time. Its
// nodes keep running until the end of the round, so they must be in the round's damaged failure domain.
func (i *injector) removeSite(target *Node) error {
	time.Sleep(time.Duration(i.random.Float64() * float64(time.Until(i.endAt))))
	i.logger.Printf("%s: removal", target.Site)
	i.removedSites.Store(target.Site, true)
	// A node that loses its disk could forget the removal before it has told another.
	operators := slices.DeleteFunc(slices.Clone(i.Nodes), func(node *Node) bool { return node.FailureDomain == target.FailureDomain })
	runRemoval := func(timeout time.Duration, flags ...string) error {
		_, err := i.runCommand(timeout, operators[i.random.IntN(len(operators))], append([]string{"site", "remove", target.Site}, flags...)...)
		return err
	}
	if runRemoval(i.drawDuration()) == nil {
		return nil
	}
	return waitUntilSuccess(func() error { return runRemoval(time.Second, "--lost", "--force") })
}

// IsRemoved reports whether the removal of site has started.
func (c *Cluster) IsRemoved(site string) bool {
	_, isRemoved := c.removedSites.Load(site)
	return isRemoved
}

func (c *Cluster) stopRemovedNodes() (err error) {
	c.Nodes = slices.DeleteFunc(c.Nodes, func(node *Node) bool {
		if c.IsRemoved(node.Site) {
			err = errors.Join(err, node.stopProcess(syscall.SIGKILL))
		}
		return c.IsRemoved(node.Site)
	})
	return err
}

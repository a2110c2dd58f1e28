package runner

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/launcher"
)

// restartTimeout bounds a graceful stop and the start that follows it.
const restartTimeout = 2 * time.Minute

// node is a node of this host. Faults may overlap, so it runs only while none holds it down.
type node struct {
	*launcher.Node
	fullDiskCount atomic.Int32
	counters      counters

	mutex                 sync.Mutex
	downCount, pauseCount int
}

// forEachNode runs action on all nodes at once, and returns the first error.
func forEachNode(nodes []*node, action func(*node) error) error {
	var group errgroup.Group
	for _, n := range nodes {
		group.Go(func() error { return action(n) })
	}
	return group.Wait()
}

// beginOutage runs the steps that stop the node and change its disk. The node stays down until endOutage.
func (n *node) beginOutage(steps ...func() error) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downCount++
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

// copyDisk saves the node's disk under name, but not while another fault changes that disk.
func (n *node) copyDisk(name string) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.CopyDisk(name)
}

func (n *node) endOutage() error { return n.changeState(-1, 0) }

// changeState adds to the counts of the faults that hold the node, and applies the outcome.
func (n *node) changeState(downDelta, pauseDelta int) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.downCount, n.pauseCount = n.downCount+downDelta, n.pauseCount+pauseDelta
	switch isRunning := n.IsRunning(); {
	case isRunning && n.pauseCount > 0:
		return n.Pause()
	case isRunning:
		return n.Resume()
	case n.downCount == 0 && n.pauseCount == 0:
		return n.Start()
	}
	return nil
}

// restartGracefully stops the node with SIGTERM, starts it, and waits until it is ready. It skips a
// node that another fault holds.
func (n *node) restartGracefully(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	isHeld := false
	_ = n.beginOutage(func() error {
		isHeld = n.downCount > 1 || n.pauseCount > 0
		return nil
	})
	var stopErr error
	if !isHeld {
		// A node whose disk is full cannot hand over, and exits with an error.
		if err := n.Terminate(ctx); n.IsRunning() || n.fullDiskCount.Load() == 0 {
			stopErr = err
		}
	}
	if err := errors.Join(stopErr, n.endOutage()); err != nil || isHeld || !n.IsRunning() {
		return err
	}
	_ = n.WaitReady(ctx) // Another fault may stop it again, and the probes show whether it serves.
	return nil
}

package faults

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

// quietDuration follows each heal. It exceeds the 10 s of P5.
const quietDuration = 11 * time.Second

// Plan describes the faults of a run.
type Plan struct {
	Seed          uint64
	RoundCount    int
	RoundDuration time.Duration
	// RemovalCount is the number of rounds, from the first on, that remove a site.
	RemovalCount int
	// HasOverload adds periods in which nodes are short of CPU.
	HasOverload bool
	// HasFullDisks adds periods in which a disk has only its reserve, or no space at all.
	HasFullDisks bool
	// NewBinary, unless it is empty, is the release to which the cluster is upgraded. Nodes run either release in all
	// rounds but the last, in which the upgrade is finalized.
	NewBinary string
}

// InjectFaults runs rounds of overlapping faults. A round loses the disks of one failure domain, and the
// next one starts only when the cluster reports that it has repaired them, as the fault model requires.
func (c *Cluster) InjectFaults(plan Plan, reportHeal func(isLast bool)) error {
	random := rand.New(rand.NewPCG(plan.Seed, 1))
	if err := c.copyRunningDisks(); err != nil {
		return err
	}
	if plan.NewBinary != "" {
		c.mixReleases(plan.NewBinary, plan.Seed)
		if err := errors.Join(c.restartEveryOtherNode(), waitUntilSuccess(c.checkRepaired)); err != nil {
			return err
		}
	}
	for round := 1; round <= plan.RoundCount; round++ {
		isFinalizing := plan.NewBinary != "" && round == plan.RoundCount
		if isFinalizing {
			if err := c.finishRollout(plan.NewBinary); err != nil {
				return err
			}
		}
		endAt := time.Now().Add(plan.RoundDuration)
		newInjector := func() *injector { return &injector{c, rand.New(rand.NewPCG(random.Uint64(), 0)), endAt} }
		diskInjector, removalInjector := newInjector(), newInjector()
		damaged := diskInjector.selectNodes(func(a, b *Node) bool { return a.FailureDomain == b.FailureDomain })
		sequences := []func() error{
			func() error { return diskInjector.repeatDiskLoss(damaged) }, newInjector().repeatProcessFaults,
			newInjector().repeatConditions, newInjector().repeatConditions, newInjector().repeatOneWayCuts, newInjector().repeatRevival,
		}
		if round <= plan.RemovalCount {
			sequences = append(sequences, func() error { return removalInjector.removeSite(damaged[0]) })
		}
		if isFinalizing {
			sequences = append(sequences, newInjector().repeatFinalization)
		}
		if plan.HasOverload {
			sequences = append(sequences, newInjector().repeatThrottling, newInjector().repeatThrottling)
		}
		if plan.HasFullDisks {
			sequences = append(sequences, newInjector().repeatFullDisks, newInjector().repeatFullDisks)
		}
		err := errors.Join(runConcurrently(sequences, func(run func() error) error { return run() }), c.stopRemovedNodes())
		if (uint64(round)+plan.Seed)%3 == 0 {
			// The power fails during recovery, or with an odd seed when edits are being acknowledged again.
			time.Sleep(time.Duration(plan.Seed%2) * 4 * time.Second)
			err = errors.Join(err, c.crashNodes("power loss", c.Nodes, time.Second, (*Node).dropUnsyncedWrites))
		}
		c.logger.Printf("heal %d", round)
		reportHeal(round == plan.RoundCount)
		time.Sleep(quietDuration)
		if err = errors.Join(err, c.restartCrashedNodes(), waitUntilSuccess(c.checkRepaired)); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
		c.logger.Print("repaired")
	}
	if plan.NewBinary != "" {
		return waitUntilSuccess(c.finalizeUpgrade)
	}
	return nil
}

// restartCrashedNodes returns an error for each node that has exited by itself.
func (c *Cluster) restartCrashedNodes() error {
	return runConcurrently(c.Nodes, func(node *Node) error {
		if err := node.sendSignal(0); err != nil {
			return errors.Join(err, node.startProcess())
		}
		return nil
	})
}

func (c *Cluster) checkRepaired() error {
	body, err := c.Nodes[0].callAdmin(http.MethodGet, "/v1/status", "")
	if err != nil {
		return err
	}
	type nodeStatus struct{ Name, State string }
	var status struct {
		UnderReplicatedCount int `json:"under_replicated_splits"`
		Nodes                []nodeStatus
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return err
	}
	isUnhealthy := func(node nodeStatus) bool { return node.State != "healthy" && node.State != "overloaded" }
	if status.UnderReplicatedCount > 0 || len(status.Nodes) != len(c.Nodes) || slices.ContainsFunc(status.Nodes, isUnhealthy) {
		time.Sleep(time.Second) // A status scans every node's store.
		return fmt.Errorf("the cluster is not repaired: %+v", status)
	}
	return nil
}

func runConcurrently[T any](elements []T, run func(T) error) error {
	var group sync.WaitGroup
	errs := make([]error, len(elements))
	for index, element := range elements {
		group.Go(func() { errs[index] = run(element) })
	}
	group.Wait()
	return errors.Join(errs...)
}

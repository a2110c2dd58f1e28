package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/faults"
	"github.com/bivane/fabric/internal/harness/bench/generator"
	"github.com/bivane/fabric/internal/harness/bench/scenario"
	"github.com/bivane/fabric/internal/harness/checker"
	"github.com/bivane/fabric/internal/harness/emulation"
)

const declarationRetryInterval = time.Second

// activeFault applies one injection to the nodes of this host.
type activeFault struct {
	*faults.Injection
	runner *runner
	id     string
	// localNodes holds the targets on this host.
	localNodes []*node
}

// injectFaults returns when every fault has healed.
func (r *runner) injectFaults(ctx context.Context) {
	var group sync.WaitGroup
	r.healTimes = make([]time.Duration, len(r.injections))
	for index := range r.injections {
		fault := &activeFault{Injection: &r.injections[index], runner: r, id: "fault-" + strconv.Itoa(index)}
		for _, target := range fault.Nodes {
			if local := r.findLocalNode(target.Name); local != nil {
				fault.localNodes = append(fault.localNodes, local)
			}
		}
		group.Go(func() {
			healedAt, err := fault.runFault(ctx)
			if err != nil && ctx.Err() == nil {
				r.recordFailure(fmt.Errorf("inject the %s at %v: %w", fault.Kind, fault.Start, err))
			}
			r.healTimes[index] = healedAt
			r.generators.sendToAll(generator.Command{Heal: &generator.Heal{Injection: index, At: healedAt}})
		})
	}
	group.Wait()
}

// runFault starts and ends the fault on schedule, and returns when it healed. A node's start-up
// time counts as recovery, not as part of the fault.
func (f *activeFault) runFault(ctx context.Context) (time.Duration, error) {
	r := f.runner
	if f.Kind == scenario.Rollback && r.sleepUntil(ctx, f.Start-f.Age.Duration) {
		if err := forEachNode(f.localNodes, func(n *node) error { return n.copyDisk(f.id) }); err != nil {
			return f.End, err
		}
	}
	if r.sleepUntil(ctx, f.Start-sampleLeadTime) {
		r.sampleCounters(ctx, f.localNodes, sampleLeadTime)
	}
	if !r.sleepUntil(ctx, f.Start) {
		return f.End, ctx.Err()
	}
	r.printf("%s for %v: %.200s", f.Kind, f.Duration, strings.Join(f.Targets, ", "))
	if f.Kind == scenario.Restart {
		err := f.restartNodes(ctx)
		return r.getTime(), err
	}
	err := f.startFault(ctx)
	if !r.sleepUntil(ctx, f.GetHealTime()) {
		return f.End, ctx.Err()
	}
	if f.DeclareLost {
		healedAt, declarationErr := f.declareLost(ctx)
		return healedAt, errors.Join(err, declarationErr)
	}
	healedAt := r.getTime()
	return healedAt, errors.Join(err, f.healFault(ctx))
}

func (f *activeFault) startFault(ctx context.Context) error {
	err := forEachNode(f.localNodes, func(n *node) error {
		switch f.Kind {
		case scenario.Crash:
			return n.beginOutage(n.Kill)
		case scenario.PowerLoss:
			return n.beginOutage(n.CutPower)
		case scenario.Wipe, scenario.Destroy:
			return n.beginOutage(n.Kill, n.WipeDisk)
		case scenario.Rollback:
			return n.beginOutage(n.Kill, func() error { return n.RestoreDisk(f.id) })
		case scenario.Pause:
			return n.changeState(0, 1)
		case scenario.DiskFull:
			n.fullDiskCount.Add(1)
		}
		return nil
	})
	if emulated, isEmulated := f.buildEmulatedFault(); isEmulated {
		return f.runner.cluster.AddFault(ctx, f.id, emulated)
	}
	return err
}

func (f *activeFault) healFault(ctx context.Context) (err error) {
	if _, isEmulated := f.buildEmulatedFault(); isEmulated {
		err = f.runner.cluster.RemoveFault(ctx, f.id)
	}
	return errors.Join(err, forEachNode(f.localNodes, func(n *node) error {
		switch f.Kind {
		case scenario.Crash, scenario.PowerLoss, scenario.Wipe, scenario.Rollback:
			return n.endOutage()
		case scenario.Pause:
			return n.changeState(0, -1)
		case scenario.DiskFull:
			n.fullDiskCount.Add(-1)
			return n.changeState(0, 0) // As a supervisor would, this starts a node that exited.
		}
		return nil
	}))
}

// buildEmulatedFault returns the fault that the nodes themselves emulate, if it is of such a kind.
func (f *activeFault) buildEmulatedFault() (fault emulation.Fault, isEmulated bool) {
	switch f.Kind {
	case scenario.Isolate:
		fault.Isolate, fault.OneWay = true, f.OneWay
	case scenario.Slow:
		fault.LinkDelay = f.GetDelay()
	case scenario.SlowDisk:
		fault.SyncDelay = f.GetDelay()
	case scenario.DiskFull:
		fault.DiskFull = true
	case scenario.DiskLow:
		fault.DiskLow = true
	case scenario.ClockSkew:
		fault.ClockOffset = f.Offset.Duration
	default:
		return fault, false
	}
	for _, target := range f.Nodes {
		fault.Nodes = append(fault.Nodes, target.Name)
	}
	for _, site := range f.PeerSites {
		fault.PeerSites = append(fault.PeerSites, f.runner.plan.Sites[site].Name)
	}
	return fault, !f.IsPartial || len(f.PeerSites) > 0
}

// restartNodes gives each target an equal share of the duration. A restart that takes longer delays
// the next one on this host.
func (f *activeFault) restartNodes(ctx context.Context) (err error) {
	r := f.runner
	for index, target := range f.Nodes {
		local := r.findLocalNode(target.Name)
		if local != nil && r.sleepUntil(ctx, f.Start+f.Duration.Duration/time.Duration(len(f.Nodes))*time.Duration(index)) {
			r.sampleCounters(ctx, []*node{local}, sampleLeadTime)
			err = errors.Join(err, local.restartGracefully(ctx))
		}
	}
	r.sleepUntil(ctx, f.End)
	return err
}

// declareLost returns the start of the attempt that succeeded. Other faults may stop every node that
// could take the command, so it tries until the cluster must have recovered from the last of them.
func (f *activeFault) declareLost(ctx context.Context) (time.Duration, error) {
	r := f.runner
	lastEnd := slices.MaxFunc(r.injections, func(a, b faults.Injection) int { return cmp.Compare(a.End, b.End) }).End
	for {
		startedAt := r.getTime()
		err := f.removeTargets(ctx)
		if err == nil || startedAt > lastEnd+checker.MaxRecoveryTime || !r.sleepUntil(ctx, startedAt+declarationRetryInterval) {
			return startedAt, err
		}
		r.printf("warning: declare the targets lost: %v", err)
	}
}

// removeTargets runs on every host, because no host knows whether another has succeeded.
func (f *activeFault) removeTargets(ctx context.Context) error {
	noun := "site"
	if f.Scope == scenario.ScopeNode {
		noun = "node"
	}
	for _, target := range f.Targets {
		if _, err := f.runner.cluster.RunCommand(ctx, noun, "remove", "--lost", "--force", target); err != nil {
			return err
		}
	}
	return nil
}

package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/bivane/fabric/internal/harness/bench/result"
)

// Phase says when the hosts finished one phase of the run, and where their time went.
type Phase struct {
	Name string `json:"name"`
	// These count from the first host's start of the phase.
	HalfSeconds Number `json:"p50_s"`
	MostSeconds Number `json:"p90_s"`
	LastSeconds Number `json:"last_s"`
	// Usage is the sum over the hosts until MostSeconds. WaitSeconds is the time of their processors before and after their own part.
	Usage       result.HostUsage `json:"usage"`
	WaitSeconds Number           `json:"wait_s"`
	// Hosts is in the order in which they finished.
	Hosts []result.HostPhase `json:"hosts"`
}

func buildPhases(measured []result.HostPhase) []Phase {
	phases := []Phase{}
	for _, name := range result.PhaseNames {
		if hosts := slices.DeleteFunc(slices.Clone(measured), func(host result.HostPhase) bool { return host.Name != name }); len(hosts) > 0 {
			phases = append(phases, buildPhase(hosts))
		}
	}
	return phases
}

func buildPhase(hosts []result.HostPhase) Phase {
	slices.SortFunc(hosts, func(a, b result.HostPhase) int { return a.EndedAt.Compare(b.EndedAt) })
	start := slices.MinFunc(hosts, func(a, b result.HostPhase) int { return a.StartedAt.Compare(b.StartedAt) }).StartedAt
	getEnd := func(fraction float64) time.Duration {
		return hosts[int(math.Ceil(fraction*float64(len(hosts))))-1].EndedAt.Sub(start)
	}
	cutoff := getEnd(0.9)
	phase := Phase{
		Name: hosts[0].Name, Hosts: hosts,
		HalfSeconds: Number(getEnd(0.5).Seconds()), MostSeconds: Number(cutoff.Seconds()), LastSeconds: Number(getEnd(1).Seconds()),
	}
	for _, host := range hosts {
		if elapsed := host.EndedAt.Sub(host.StartedAt).Seconds(); elapsed > 0 {
			// A host that ended after the cutoff counts at its mean rate.
			active := max(0, min(elapsed, (cutoff-host.StartedAt.Sub(start)).Seconds()))
			phase.Usage.AddScaled(host.HostUsage, active/elapsed)
			phase.WaitSeconds += Number(host.SumSeconds() / elapsed * (cutoff.Seconds() - active))
		}
	}
	return phase
}

func (r *Report) printPhases(output io.Writer) {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\nphase\tp50_s\tp90_s\tlast_s\tnodes%\tgenerators%\tother%\tsteal%\tdisk%\tidle%\twait%\tbusiest node of the last host\t")
	for _, phase := range r.Phases {
		usage, last := phase.Usage, phase.Hosts[len(phase.Hosts)-1]
		fmt.Fprintf(table, "%s\t%v\t%v\t%v\t", phase.Name, phase.HalfSeconds, phase.MostSeconds, phase.LastSeconds)
		for _, seconds := range []float64{
			usage.NodeSeconds, usage.GeneratorSeconds, usage.OtherSeconds, usage.StealSeconds, usage.DiskWaitSeconds, usage.IdleSeconds, float64(phase.WaitSeconds),
		} {
			fmt.Fprintf(table, "%.0f\t", getRatio(100*seconds, usage.SumSeconds()+float64(phase.WaitSeconds)))
		}
		fmt.Fprintf(table, "%s at %.0f%%\t\n", last.BusiestNode, getRatio(100*last.BusiestNodeSeconds, last.EndedAt.Sub(last.StartedAt).Seconds()))
	}
	table.Flush()
}

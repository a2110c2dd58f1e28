package runner

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/launcher"
)

const (
	// LogFileName is the file in the output directory with the end of each node's log.
	LogFileName = "nodes.log.gz"
	// maxLogBytes bounds that file before compression.
	maxLogBytes = 3 << 20
)

var crashLinePattern = regexp.MustCompile(`(?m)^(panic|fatal error): `)

func (r *runner) createClusterDirectory() (string, error) {
	parent, err := filepath.Abs(cmp.Or(r.WorkDirectory, r.OutputDirectory))
	if err := errors.Join(err, os.MkdirAll(parent, 0o755), os.MkdirAll(r.OutputDirectory, 0o755)); err != nil {
		return "", err
	}
	return os.MkdirTemp(parent, "cluster-")
}

func (r *runner) startCluster(ctx context.Context, directory string) (err error) {
	if r.NodeBinary == "" {
		r.printf("building bivane")
		if r.NodeBinary, err = launcher.BuildBinary(ctx, directory); err != nil {
			return fmt.Errorf("%w; pass --node-binary, or put bivane beside bivane-bench", err)
		}
	}
	basePort := r.BasePort
	if len(r.Hosts) > 1 {
		r.printf("measuring the RTT to %d other hosts", len(r.Hosts)-1)
		if r.hostRTT, err = launcher.MeasureHostRTT(ctx, r.Hosts, r.HostIndex, basePort); err != nil {
			return err
		}
		basePort++
	}
	topology := r.plan.Scenario.Topology
	placement, findCentralSite := r.Placement, func(int) int { return 0 }
	if placement == placementRegional {
		placement, findCentralSite = "central", func(site int) int { return r.plan.FindBestCore([]int{site}) }
	}
	archiveURL, environment := r.ArchiveURL, []string(nil)
	if r.DefersArchive {
		archiveURL = ""
	}
	if r.MemoryMB > 0 {
		environment = append(environment, fmt.Sprint("BIVANE_MEMORY_MB=", r.MemoryMB))
	}
	r.cluster, err = launcher.New(launcher.Config{
		RegionLabels: launcher.LabelsInEnvironment,
		Binary:       r.NodeBinary, Directory: directory, Map: r.plan.Map, NodeCounts: r.plan.NodeCounts,
		Jitter: topology.Jitter, NodeMbit: topology.NodeMbit, EmulateDisk: r.Disk == DiskEmulated,
		TCP:       emulation.TCP{Loss: topology.Loss, CongestionControl: emulation.CongestionControl(topology.CongestionControl)},
		Placement: placement, FindCentralSite: findCentralSite, ReplicaCount: r.ReplicaCount, BasePort: basePort,
		Hosts: r.Hosts, HostIndex: r.HostIndex, NodeHosts: r.nodeHosts, HostRTT: r.hostRTT, Secret: r.Secret,
		Processors: r.Processors, RequiresTokens: r.plan.Scenario.NeedsTokens(), HasClientTLS: topology.ClientTLS,
		Environment: environment, ArchiveURL: archiveURL, IsArchiverSite: func(site int) bool { return site == 0 || r.plan.Sites[site].IsCore },
		OnProgress: func(message string) { r.printf("%s", message) }, OnExit: r.handleNodeExit,
	})
	if err != nil {
		return err
	}
	for _, process := range r.cluster.Nodes() {
		if process.IsLocal {
			r.nodes = append(r.nodes, &node{Node: process})
		}
	}
	startedAt := time.Now()
	err = r.cluster.Start(ctx)
	var total launcher.Usage
	for _, started := range r.nodes {
		usage := started.GetUsage()
		total.CPUTime, total.RSSBytes = total.CPUTime+usage.CPUTime, total.RSSBytes+usage.RSSBytes
	}
	r.printf("the start took %.0f s, %.0f s of the nodes' CPU time and %d MiB", time.Since(startedAt).Seconds(), total.CPUTime.Seconds(), total.RSSBytes>>20)
	return err
}

// enableDeferredArchive restarts this host's archivers with their archive_url at the start of warmup.
func (r *runner) enableDeferredArchive(ctx context.Context) {
	if !r.DefersArchive || !r.sleepUntil(ctx, -r.plan.Scenario.Warmup.Duration) {
		return
	}
	archivers, err := r.cluster.ConfigureArchive(r.ArchiveURL)
	for _, archiver := range archivers {
		err = errors.Join(err, r.findLocalNode(archiver.Name).restartGracefully(ctx))
	}
	if err != nil {
		r.recordFailure(fmt.Errorf("enable the archive: %w", err))
	}
}

// findLocalNode returns nil for a node of another host.
func (r *runner) findLocalNode(name string) *node {
	if index := slices.IndexFunc(r.nodes, func(n *node) bool { return n.Name == name }); index >= 0 {
		return r.nodes[index]
	}
	return nil
}

// handleNodeExit reports a node that exited by itself, which only a full disk excuses.
func (r *runner) handleNodeExit(process *launcher.Node, err error) {
	if r.findLocalNode(process.Name).fullDiskCount.Load() == 0 {
		r.recordFailure(fmt.Errorf("node %s exited by itself: %w", process.Name, err))
	}
}

func (r *runner) stopCluster() {
	if r.cluster == nil {
		return
	}
	// The logs are saved first, so that they do not end with each node's view of the shutdown.
	if err := r.saveLogs(); err != nil {
		r.printf("warning: save the nodes' logs: %v", err)
	}
	r.cluster.Close()
}

// saveLogs keeps the end of each node's log, or the part around its first crash.
func (r *runner) saveLogs() error {
	var buffer bytes.Buffer
	compressor, limit := gzip.NewWriter(&buffer), maxLogBytes/len(r.nodes)
	for _, node := range r.nodes {
		log, _ := os.ReadFile(node.LogFile) // A node that never started has none.
		start := max(0, len(log)-limit)
		if crash := crashLinePattern.FindIndex(log); crash != nil {
			start = max(0, crash[0]-limit/2)
		}
		fmt.Fprintf(compressor, "==> %s <==\n%s\n", node.Name, log[start:min(len(log), start+limit)])
	}
	return errors.Join(compressor.Close(), os.WriteFile(filepath.Join(r.OutputDirectory, LogFileName), buffer.Bytes(), 0o644))
}

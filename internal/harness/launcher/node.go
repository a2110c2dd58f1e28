package launcher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/bivane/fabric/internal/node/admin"
)

// Node is one node of a Cluster. Only a local node has a process and files.
type Node struct {
	Index, SiteIndex          int
	Site, Name, FailureDomain string
	ClientURL, AdminURL       string
	DataDirectory, LogFile    string
	IsLocal                   bool

	cluster *Cluster
	// binary is nil until InstallBinary.
	binary    atomic.Pointer[string]
	host      string
	isRemoved atomic.Bool

	mutex sync.Mutex
	// process is the last one that was started, or nil.
	process *process
	// earlierCPUTime is the CPU time of the processes before it.
	earlierCPUTime time.Duration
	isClosed       bool
}

// Usage is the resource use of a node.
type Usage struct {
	// CPUTime is summed over all of the node's processes.
	CPUTime time.Duration
	// RSSBytes is 0 while the node is down.
	RSSBytes int64
}

// PeerAddress returns the address at which other nodes reach the node.
func (n *Node) PeerAddress() string { return n.formatAddress(n.host, peerPortOffset) }

// Argv returns the command that runs the node. It needs no environment.
func (n *Node) Argv() []string {
	return []string{*cmp.Or(n.binary.Load(), &n.cluster.config.Binary), "node", "--config", n.getPath("node.toml")}
}

// InstallBinary makes the node's next processes run the executable at path instead of Config.Binary.
func (n *Node) InstallBinary(path string) { n.binary.Store(&path) }

// Admin returns a client of the node's admin port.
func (n *Node) Admin() admin.Client {
	return admin.Client{URL: n.AdminURL, Token: n.cluster.token, HTTP: n.cluster.http}
}

func (n *Node) isFirstOfSite() bool { return n.cluster.siteNodes[n.SiteIndex][0] == n }

// GetStatistics returns the counters of the node's current boot.
func (n *Node) GetStatistics(ctx context.Context) (*admin.Statistics, error) {
	statistics := &admin.Statistics{}
	return statistics, n.Admin().Call(ctx, http.MethodGet, admin.PathStatistics, nil, statistics)
}

// GetUsage returns the node's resource use.
func (n *Node) GetUsage() Usage {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	p := n.process
	if p == nil {
		return Usage{}
	}
	var rssBytes int64
	if !p.isRunning() {
		p.cpuTime = p.getFinalCPUTime()
	} else if status, err := readProcessStatus(p.command.Process.Pid); err == nil {
		p.cpuTime = time.Duration(status.CPUTime() * float64(time.Second))
		rssBytes = int64(status.ResidentMemory())
	}
	return Usage{CPUTime: n.earlierCPUTime + p.cpuTime, RSSBytes: rssBytes}
}

func readProcessStatus(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

// ReadOwnershipEvents returns the times at which the node took a document over from another,
// over all of its boots.
func (n *Node) ReadOwnershipEvents() ([]admin.OwnershipEvent, error) {
	data, err := os.ReadFile(filepath.Join(n.cluster.getEventDirectory(), n.Name+".jsonl"))
	var events []admin.OwnershipEvent
	for line := range bytes.Lines(data) {
		// SIGKILL may have cut a line short.
		if event := (admin.OwnershipEvent{}); json.Unmarshal(line, &event) == nil {
			events = append(events, event)
		}
	}
	return events, err
}

// GetLabels returns the node's `labels`, which Config.RegionLabels selects.
func (n *Node) GetLabels() []string {
	c := &n.cluster.config
	if region := c.Map.Sites[n.SiteIndex].Region; c.RegionLabels != NoLabels && region != "" {
		return []string{region}
	}
	return nil
}

// Package emulation gives real node processes the delays, bandwidth caps and faults of a wide-area
// deployment, behind net.Conn and Pebble's file system interface.
package emulation

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Config is the emulated world as the nodes of one site see it. The launcher writes it as JSON.
type Config struct {
	// Sites has the same order on every node.
	Sites  []Site  `json:"sites"`
	Jitter float64 `json:"jitter"`
	// TCP applies between sites.
	TCP TCP `json:"tcp"`
	// HostRTT is the real RTT to the nodes of other hosts, which counts toward Site.RTT.
	HostRTT time.Duration `json:"host_rtt_ns"`
	// NodeMbit caps a node's inter-site traffic in each direction. 0 is unlimited.
	NodeMbit float64 `json:"node_mbit"`
	// SyncDuration, unless it is 0, replaces each real sync with a wait.
	SyncDuration time.Duration `json:"sync_duration_ns"`
	// FaultsFile holds the current faults as a JSON array.
	FaultsFile string `json:"faults_file"`
	// EventDirectory receives a file of ownership events for each node.
	EventDirectory string `json:"event_directory"`
	// Processors is the number of processors that a node uses.
	Processors int `json:"processors"`
}

// Site is a site of the emulated network.
type Site struct {
	Name string `json:"name"`
	// RTT is the round-trip time between this site and the local one.
	RTT   time.Duration `json:"rtt_ns"`
	Nodes []Node        `json:"nodes"`
}

// Node is a node of the emulated network.
type Node struct {
	Name    string `json:"name"`
	Address string `json:"address"`
	// IsRemote is set for a node on another host.
	IsRemote bool `json:"remote,omitempty"`
}

type endpoint struct {
	*Node
	site *Site
	// injectedRTT is the delay that the emulation adds to a round trip to the node.
	injectedRTT time.Duration
}

// Emulator is the emulated environment of one node. It is safe for concurrent use.
type Emulator struct {
	Config
	nodes           []endpoint
	indexByAddress  map[string]int
	self            *endpoint
	ingress, egress bandwidthCap

	reloadMutex sync.Mutex
	faults      atomic.Pointer[faultSet]
}

// Load returns the emulator of the named node from the Config in path.
func Load(path, nodeName string) (*Emulator, error) {
	var config Config
	if err := readJSON(path, &config); err != nil {
		return nil, err
	}
	return New(config, nodeName)
}

// New returns the emulator of the named node, with the faults of config.FaultsFile in force.
func New(config Config, nodeName string) (*Emulator, error) {
	e := &Emulator{Config: config, indexByAddress: map[string]int{}}
	e.ingress.bytesPerSecond = config.NodeMbit * 1e6 / 8
	e.egress.bytesPerSecond = e.ingress.bytesPerSecond
	for siteIndex := range config.Sites {
		site := &config.Sites[siteIndex]
		for nodeIndex, node := range site.Nodes {
			e.indexByAddress[node.Address] = len(e.nodes)
			rtt := site.RTT
			if node.IsRemote {
				rtt = max(0, rtt-config.HostRTT)
			}
			e.nodes = append(e.nodes, endpoint{&site.Nodes[nodeIndex], site, rtt})
		}
	}
	selfIndex := slices.IndexFunc(e.nodes, func(node endpoint) bool { return node.Name == nodeName })
	if selfIndex < 0 {
		return nil, fmt.Errorf("node %q is not in the emulated network", nodeName)
	}
	e.self = &e.nodes[selfIndex]
	return e, e.ReloadFaults()
}

// ReloadFaults replaces the faults with those in Config.FaultsFile.
func (e *Emulator) ReloadFaults() error {
	e.reloadMutex.Lock()
	defer e.reloadMutex.Unlock()
	var faults []Fault
	if err := readJSON(e.FaultsFile, &faults); err != nil {
		return err
	}
	for _, fault := range faults {
		if err := e.checkNames(fault); err != nil {
			return fmt.Errorf("%s: %w", e.FaultsFile, err)
		}
	}
	e.faults.Store(newFaultSet(faults, e.self.Name))
	return nil
}

func (e *Emulator) checkNames(fault Fault) error {
	unknownNodes, unknownSites := makeSet(fault.Nodes), makeSet(fault.PeerSites)
	for _, node := range e.nodes {
		delete(unknownNodes, node.Name)
		delete(unknownSites, node.site.Name)
	}
	if len(unknownNodes) > 0 {
		return fmt.Errorf("unknown nodes %q", slices.Sorted(maps.Keys(unknownNodes)))
	}
	if len(unknownSites) > 0 {
		return fmt.Errorf("unknown peer_sites %q", slices.Sorted(maps.Keys(unknownSites)))
	}
	return nil
}

// ClockOffset returns the current error of the node's wall clock.
func (e *Emulator) ClockOffset() time.Duration { return e.faults.Load().clockOffset }

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(value); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

// Package launcher starts an emulated cluster of real node processes, and injects faults into it.
package launcher

import (
	"cmp"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/emulation/geography"
	nodeconfig "github.com/bivane/fabric/internal/node/config"
)

// LabelSource says how each node gets its site's region as a label.
type LabelSource int

// The values of LabelSource.
const (
	NoLabels LabelSource = iota
	// LabelsInFile also makes an archiver keep the documents with its label in the directory archive-REGION.
	LabelsInFile
	// LabelsInEnvironment suits any release: 0.3.0 ignores the variable, but refuses the key.
	LabelsInEnvironment
)

// Config describes a cluster. Binary, Directory and Map are required.
type Config struct {
	// Binary is the path of the bivane executable.
	Binary string
	// Directory receives certificates, configuration files, logs and data. Existing data is kept.
	Directory string
	Map       *geography.Map
	// NodeCounts has the number of nodes of each site. Nil means one each.
	NodeCounts       []int
	Jitter, NodeMbit float64
	TCP              emulation.TCP
	// EmulateDisk keeps the data on tmpfs until Close, and makes each sync take 0.5 ms.
	EmulateDisk bool
	Placement   string
	// FindCentralSite returns the index of the central_site of the nodes of a site. The placement "central" requires it.
	FindCentralSite func(siteIndex int) int
	ReplicaCount    int
	RegionLabels    LabelSource
	// ArchiveURL, unless it is empty, makes archivers of the nodes at the sites that IsArchiverSite selects, or of all if that is nil.
	ArchiveURL      string
	IsArchiverSite  func(siteIndex int) bool
	ArchiveInterval time.Duration
	// Processors is the GOMAXPROCS of each node. 0 divides the machine among the nodes.
	Processors int
	// BasePort is the first of PortsPerNode ports for each node. 0 selects free ports on one host.
	BasePort int

	// Hosts lists the machines of a multi-host cluster. This one is HostIndex, and starts only the
	// nodes for which NodeHosts, by site and node, has that index.
	Hosts     []string
	HostIndex int
	NodeHosts [][]int
	// HostRTT is subtracted from the RTT between nodes on different hosts.
	HostRTT time.Duration
	// Secret is equal on all hosts, which derive the certificate authority and the token key from it.
	Secret string
	// RequiresTokens makes the nodes verify tokens also without a Secret.
	RequiresTokens bool
	// TokenKey, unless it is nil, replaces the derived key. The nodes then verify tokens, and accept pages of any origin.
	TokenKey ed25519.PrivateKey
	// HasClientTLS makes the nodes serve HTTPS with their certificates.
	HasClientTLS bool

	// Environment holds more variables for the nodes, as NAME=VALUE.
	Environment []string
	OnProgress  func(message string)
	// OnExit reports a process that ended without Kill, CutPower, Terminate or Close.
	OnExit func(node *Node, cause error)
}

// Cluster is a set of node processes. Its methods are safe for concurrent use.
type Cluster struct {
	config       Config
	nodes        []*Node
	siteNodes    [][]*Node
	token        string
	tokenKey     ed25519.PrivateKey
	authorityPEM []byte
	tlsConfig    *tls.Config
	http         *http.Client
	// resources holds the directory lock and the port reservations.
	resources []io.Closer
	// memoryDirectory holds the data with Config.EmulateDisk.
	memoryDirectory string

	faultMutex sync.Mutex
	faults     map[string]emulation.Fault
}

// New writes the files of a cluster and starts no process.
func New(config Config) (*Cluster, error) {
	if err := config.normalizeFields(); err != nil {
		return nil, err
	}
	tlsConfig := &tls.Config{RootCAs: x509.NewCertPool()}
	c := &Cluster{
		config: config, faults: map[string]emulation.Fault{}, tlsConfig: tlsConfig,
		http: &http.Client{Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: tlsConfig}},
	}
	for _, step := range []func() error{
		c.prepareDirectories, c.prepareEmulatedDisk, c.reservePorts, c.assignNodes, c.writeCredentials, c.writeNodeFiles, c.writeFaults,
	} {
		if err := step(); err != nil {
			c.Close()
			return nil, err
		}
	}
	return c, nil
}

func (c *Config) normalizeFields() (err error) {
	siteCount := len(c.Map.Sites)
	c.ReplicaCount = cmp.Or(c.ReplicaCount, 3)
	switch domainCount := c.Map.CountFailureDomains(); {
	case domainCount < c.ReplicaCount:
		return fmt.Errorf("too few failure domains: the sites are in %d, and %d replicas need %d",
			domainCount, c.ReplicaCount, c.ReplicaCount)
	case c.NodeCounts != nil && len(c.NodeCounts) != siteCount:
		return fmt.Errorf("got %d NodeCounts for %d sites", len(c.NodeCounts), siteCount)
	case len(c.Hosts) == 0:
		c.Hosts = []string{"127.0.0.1"}
		c.HostIndex = 0
		c.NodeHosts = nil
		c.Secret = ""
	case len(c.NodeHosts) != siteCount || c.Secret == "" || c.BasePort == 0:
		return errors.New("a multi-host cluster needs NodeHosts for each site, Secret and BasePort")
	}
	if c.OnProgress == nil {
		c.OnProgress = func(string) {}
	}
	if c.Binary, err = filepath.Abs(c.Binary); err != nil {
		return err
	}
	c.Directory, err = filepath.Abs(c.Directory)
	return err
}

func (c *Config) countSiteNodes(siteIndex int) int {
	if c.NodeCounts == nil {
		return 1
	}
	return c.NodeCounts[siteIndex]
}

func (c *Cluster) assignNodes() error {
	for siteIndex := range c.config.Map.Sites {
		firstIndex := len(c.nodes)
		for ordinal := range c.config.countSiteNodes(siteIndex) {
			c.nodes = append(c.nodes, c.newNode(siteIndex, ordinal))
		}
		c.siteNodes = append(c.siteNodes, c.nodes[firstIndex:len(c.nodes):len(c.nodes)])
	}
	return nil
}

func (c *Cluster) newNode(siteIndex, ordinal int) *Node {
	site, hostIndex := c.config.Map.Sites[siteIndex], 0
	if c.config.NodeHosts != nil {
		hostIndex = c.config.NodeHosts[siteIndex][ordinal]
	}
	n := &Node{
		Index: len(c.nodes), SiteIndex: siteIndex, Site: site.Name, Name: site.FormatNodeName(ordinal),
		FailureDomain: site.FailureDomain, IsLocal: hostIndex == c.config.HostIndex,
		cluster: c, host: c.config.Hosts[hostIndex],
	}
	n.ClientURL = formatScheme(c.config.HasClientTLS) + n.formatAddress(n.host, clientPortOffset)
	n.AdminURL = formatScheme(c.config.HasClientTLS && !nodeconfig.IsLoopback(getListenHost(n.host))) + n.formatAddress(n.host, adminPortOffset)
	n.DataDirectory, n.LogFile = n.getPath("data"), n.getPath("node.log")
	if c.memoryDirectory != "" {
		n.DataDirectory = filepath.Join(c.memoryDirectory, n.Name, "data")
	}
	return n
}

func formatScheme(hasTLS bool) string {
	if hasTLS {
		return "https://"
	}
	return "http://"
}

func (n *Node) formatAddress(host string, portOffset int) string {
	return net.JoinHostPort(host, strconv.Itoa(n.cluster.config.BasePort+n.Index*PortsPerNode+portOffset))
}

// Nodes returns the nodes of all hosts, ordered by site.
func (c *Cluster) Nodes() []*Node { return c.nodes }

// SiteNodes returns the nodes of a site.
func (c *Cluster) SiteNodes(siteIndex int) []*Node { return c.siteNodes[siteIndex] }

// Token returns a token with every permission, or "" if the nodes need none.
func (c *Cluster) Token() string { return c.token }

func (c *Cluster) filterNodes(matches func(*Node) bool) (nodes []*Node) {
	for _, node := range c.nodes {
		if matches(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *Cluster) listLocalNodes() []*Node {
	return c.filterNodes(func(node *Node) bool { return node.IsLocal })
}

// Close kills every process, also one that was started by hand with a node's Argv. Nodes lose no
// acknowledged edit by that, and a graceful stop would have no other node to hand over to.
func (c *Cluster) Close() {
	var group sync.WaitGroup
	for _, node := range c.listLocalNodes() {
		group.Go(node.killProcesses)
	}
	group.Wait()
	if c.memoryDirectory != "" {
		os.RemoveAll(c.memoryDirectory)
	}
	for _, resource := range c.resources {
		resource.Close()
	}
}

package launcher

import (
	"cmp"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"time"

	"github.com/pelletier/go-toml/v2"

	"github.com/bivane/fabric/internal/format/disk"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/storage"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

const (
	emulatedSyncDuration = 500 * time.Microsecond
	seedCount            = 5
	maxNodeProcessors    = 4
)

func (c *Cluster) getPath(elements ...string) string {
	return filepath.Join(c.config.Directory, filepath.Join(elements...))
}

func (n *Node) getPath(name string) string { return n.cluster.getPath("nodes", n.Name, name) }

func (c *Cluster) getEventDirectory() string { return c.getPath("emulation", "events") }

func (c *Cluster) getFaultsFile() string { return c.getPath("emulation", "faults.json") }

func (c *Cluster) getEmulationFile(site string) string {
	return c.getPath("emulation", "sites", site+".json")
}

func (c *Cluster) countNodeProcessors() int {
	return cmp.Or(c.config.Processors, min(max(runtime.GOMAXPROCS(0)/max(len(c.listLocalNodes()), 1), 1), maxNodeProcessors))
}

func (c *Cluster) writeNodeFiles() error {
	localNodes := c.listLocalNodes()
	world := emulation.Config{
		Jitter: c.config.Jitter, NodeMbit: c.config.NodeMbit, TCP: c.config.TCP,
		FaultsFile: c.getFaultsFile(), EventDirectory: c.getEventDirectory(),
		Processors: c.countNodeProcessors(),
		HostRTT:    c.config.HostRTT,
	}
	if c.config.EmulateDisk {
		world.SyncDuration = emulatedSyncDuration
	}
	for siteIndex, nodes := range c.siteNodes {
		site := emulation.Site{Name: c.config.Map.Sites[siteIndex].Name}
		for _, node := range nodes {
			site.Nodes = append(site.Nodes, emulation.Node{Name: node.Name, Address: node.PeerAddress(), IsRemote: !node.IsLocal})
		}
		world.Sites = append(world.Sites, site)
	}
	for index, node := range localNodes {
		if index == 0 || localNodes[index-1].SiteIndex != node.SiteIndex {
			if err := c.writeEmulationFile(world, node.SiteIndex); err != nil {
				return err
			}
		}
		if err := node.writeConfig(); err != nil {
			return err
		}
	}
	return nil
}

func (c *Cluster) writeEmulationFile(world emulation.Config, siteIndex int) error {
	for peerIndex := range world.Sites {
		world.Sites[peerIndex].RTT = c.config.Map.RTT(siteIndex, peerIndex)
	}
	return writeJSON(c.getEmulationFile(world.Sites[siteIndex].Name), world)
}

// listSeeds returns one node each of a few sites, spread evenly over the site list.
func (c *Cluster) listSeeds() []*Node {
	seeds := make([]*Node, min(seedCount, len(c.siteNodes)))
	for index := range seeds {
		seeds[index] = c.siteNodes[index*len(c.siteNodes)/len(seeds)][0]
	}
	return seeds
}

func (n *Node) writeConfig() error {
	c, listenHost := n.cluster, getListenHost(n.host)
	var seeds []string
	for _, seed := range c.listSeeds() {
		seeds = append(seeds, seed.PeerAddress())
	}
	values := map[string]any{
		"data_dir": n.DataDirectory, "failure_domain": n.FailureDomain, "seeds": seeds, "replicas": c.config.ReplicaCount,
		"ca_file": c.getCertificatePath("ca.crt"), "cert_file": c.getCertificatePath(n.Name + ".crt"),
		"key_file":    c.getCertificatePath(n.Name + ".key"),
		"peer_listen": n.formatAddress(listenHost, peerPortOffset), "peer_advertise": n.PeerAddress(),
		"client_listen": n.formatAddress(listenHost, clientPortOffset), "client_advertise": n.ClientURL,
		"admin_listen": n.formatAddress(listenHost, adminPortOffset), "admin_advertise": n.AdminURL,
		"log_format": "text", "emulation_file": c.getEmulationFile(n.Site),
	}
	if version, _ := storage.ReadFormatVersion(storage.DiskFS, n.DataDirectory); version > 0 && version < disk.InitialFormatVersion {
		var names []string
		for _, node := range c.Nodes() {
			names = append(names, node.Name)
		}
		values["upgrade_nodes"] = names
	}
	if region := c.config.Map.Sites[n.SiteIndex].Region; c.config.RegionLabels == LabelsInFile && region != "" {
		values["labels"] = []string{region}
	}
	if c.config.Placement != "" {
		values["placement"] = c.config.Placement
	}
	if c.config.FindCentralSite != nil {
		values["central_site"] = c.config.Map.Sites[c.config.FindCentralSite(n.SiteIndex)].Name
	}
	if n.isArchiver() {
		values["archive_url"] = c.config.ArchiveURL
		if region := c.config.Map.Sites[n.SiteIndex].Region; c.config.RegionLabels == LabelsInFile && region != "" {
			directory := objectstore.FormatDirectoryURL(filepath.Join(c.config.Directory, "archive-"+region))
			values["residency_archive_urls"] = []string{region + "=" + directory}
		}
		if c.config.ArchiveInterval != 0 {
			values["archive_interval"] = c.config.ArchiveInterval.String()
		}
	}
	if c.config.HasClientTLS {
		values["tls_cert_file"], values["tls_key_file"] = values["cert_file"], values["key_file"]
	}
	if c.token != "" {
		values["token_key_files"] = []string{c.getCertificatePath(tokenKeyFileName)}
		values["allow_plain_http"] = true
	}
	if c.config.TokenKey != nil {
		values["allowed_origins"] = []string{"*"}
	}
	data, err := toml.Marshal(values)
	if err != nil {
		return err
	}
	return WriteFile(n.getPath("node.toml"), data, 0o644)
}

func (n *Node) isArchiver() bool {
	config := &n.cluster.config
	return config.ArchiveURL != "" && (config.IsArchiverSite == nil || config.IsArchiverSite(n.SiteIndex))
}

// ConfigureArchive sets Config.ArchiveURL, and returns this host's archivers, which use it from their next start.
func (c *Cluster) ConfigureArchive(archiveURL string) ([]*Node, error) {
	c.config.ArchiveURL = archiveURL
	archivers := c.filterNodes(func(n *Node) bool { return n.IsLocal && n.isArchiver() })
	for _, archiver := range archivers {
		if err := archiver.writeConfig(); err != nil {
			return nil, err
		}
	}
	return archivers, nil
}

func writeJSON(path string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return WriteFile(path, data, 0o644)
}

// WriteFile replaces the file at path atomically, and creates its directory.
func WriteFile(path string, data []byte, mode os.FileMode) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o755); err != nil {
		return err
	}
	if err := os.WriteFile(path+".new", data, mode); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

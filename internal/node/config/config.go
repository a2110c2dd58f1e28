// Package config loads and validates a node's configuration.
package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/pflag"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/consensus/migration"
	"github.com/bivane/fabric/internal/gateway/socket"
	"github.com/bivane/fabric/internal/node/fabric"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/storage"
)

const (
	bytesPerMbit = 1_000_000 / 8
	// defaultMemoryMB applies with the default cache_mb.
	defaultMemoryMB = 1024
	// executableMB covers the resident pages of the program, and what the C allocator holds beside the block cache.
	executableMB = 64
)

// Config is a node's configuration. The node's name and site come from its certificate. bindKeys
// describes each field.
type Config struct {
	// isForOtherMachine is true if no node of this process will use the configuration.
	isForOtherMachine bool

	DataDirectory string
	UpgradeNodes  []string
	FailureDomain string
	Labels        []string
	Seeds         []string

	CAFile, CertFile, KeyFile string
	// FallbackCAFile is BIVANE_CA_FILE if the file also sets ca_file. It applies only if CAFile does not verify CertFile.
	FallbackCAFile string

	PeerListen, PeerAdvertise     string
	ClientListen, ClientAdvertise string
	AdminListen, AdminAdvertise   string

	TLSCertFile, TLSKeyFile    string
	AllowPlainHTTP             bool
	TokenKeyFiles              []string
	TokenIssuer, TokenAudience string
	MaxTokenLifetime           time.Duration
	AllowedOrigins             []string

	Replicas, MaxReplicas, TransferMbit, CacheMB, MemoryMB int
	MaxConnections, MessagesPerSecond                      int
	Placement, CentralSite                                 string
	StopTimeout                                            time.Duration
	LogLevel, LogFormat                                    string
	EmulationFile                                          string

	ArchiveURL                                          string
	ResidencyArchiveURLs                                []string
	ArchiveInterval, HistoryRetention, DeletedRetention time.Duration

	// Reload loads the same file, variables and flags again. It is nil unless Load has returned the Config.
	Reload func() (*Config, error)
}

// bindKeys sets c to the defaults and returns one flag for each key. It is the only list of keys:
// the flag data-dir is data_dir in the file and BIVANE_DATA_DIR in the environment.
func (c *Config) bindKeys() *pflag.FlagSet {
	keys := pflag.NewFlagSet("node", pflag.ContinueOnError)
	keys.SortFlags = false
	keys.StringVar(&c.DataDirectory, "data-dir", "", "directory of the node's stored data (required)")
	keys.StringVar(&c.FailureDomain, "failure-domain", "", "name shared by the sites that can fail together (default: the site's name)")
	keys.StringSliceVar(&c.Labels, "labels", nil, "residency labels of the documents that this node may store, besides those without one")
	keys.StringSliceVar(&c.Seeds, "seeds", nil, "peer addresses of a few nodes to join through, as HOST:PORT")
	keys.StringSliceVar(&c.UpgradeNodes, "upgrade-nodes", nil, "names of all nodes, for the upgrade from release 0.1.0")
	keys.StringVar(&c.CAFile, "ca-file", "", "certificate of the cluster's authority (required)")
	keys.StringVar(&c.CertFile, "cert-file", "", "node certificate, which names the node and its site (required)")
	keys.StringVar(&c.KeyFile, "key-file", "", "private key of the node certificate (required)")
	keys.StringVar(&c.PeerListen, "peer-listen", ":7401", "listen address for other nodes")
	keys.StringVar(&c.PeerAdvertise, "peer-advertise", "",
		"HOST:PORT at which other nodes reach this one (default: from peer-listen and the host name)")
	keys.StringVar(&c.ClientListen, "client-listen", "127.0.0.1:7400", "listen address for clients")
	keys.StringVar(&c.ClientAdvertise, "client-advertise", "",
		"URL at which clients reach this node (default: from client-listen and peer-advertise)")
	keys.StringVar(&c.AdminListen, "admin-listen", "127.0.0.1:7402", "listen address for operators and monitoring")
	keys.StringVar(&c.AdminAdvertise, "admin-advertise", "",
		"URL at which operators reach this node (default: from admin-listen and peer-advertise)")
	keys.StringVar(&c.TLSCertFile, "tls-cert-file", "",
		"certificate for HTTPS on the client port, and on an admin port that is not on loopback")
	keys.StringVar(&c.TLSKeyFile, "tls-key-file", "", "private key of tls-cert-file")
	keys.BoolVar(&c.AllowPlainHTTP, "allow-plain-http", false, "serve HTTP off loopback, because a proxy or the network encrypts it")
	keys.StringSliceVar(&c.TokenKeyFiles, "token-key-files", nil,
		"public keys that verify tokens (required unless both HTTP ports are on loopback)")
	keys.StringVar(&c.TokenIssuer, "token-issuer", "", "required iss claim of tokens")
	keys.StringVar(&c.TokenAudience, "token-audience", "", "required aud claim of tokens")
	keys.DurationVar(&c.MaxTokenLifetime, "max-token-lifetime", auth.DefaultMaxLifetime, "longest time from a token's iat to its exp, and so the lifetime of a revocation")
	keys.StringSliceVar(&c.AllowedOrigins, "allowed-origins", nil, "origins of the web pages that may call the client port")
	keys.IntVar(&c.Replicas, "replicas", 3, "replicas of each document, 3 or 5")
	keys.IntVar(&c.MaxReplicas, "max-replicas", fabric.DefaultMaxReplicas, "stored replicas at which the node is full")
	keys.IntVar(&c.TransferMbit, "transfer-mbit", migration.DefaultBytesPerSecond/bytesPerMbit,
		"Mbit/s that moves and repairs may use in each direction")
	keys.IntVar(&c.CacheMB, "cache-mb", storage.DefaultCacheBytes>>20,
		"MiB for the store's block cache; a busy node also fills memtables of twice this size")
	keys.IntVar(&c.MemoryMB, "memory-mb", 0, "MiB of memory for the whole process (default: 1024, plus any increase of cache-mb)")
	keys.IntVar(&c.MaxConnections, "max-connections", socket.DefaultMaxConnections, "limit on WebSocket connections")
	keys.IntVar(&c.MessagesPerSecond, "messages-per-second", socket.DefaultMessagesPerSecond, "rate limit of a WebSocket connection")
	keys.StringVar(&c.ArchiveURL, "archive-url", "", "s3://BUCKET/PREFIX or file:///PATH of the archive; it makes this node an archiver")
	keys.StringSliceVar(&c.ResidencyArchiveURLs, "residency-archive-urls", nil, "LABEL=URL of the archive for each of some labels, whose documents archive-url never gets")
	keys.DurationVar(&c.ArchiveInterval, "archive-interval", archive.DefaultInterval, "with archive-url: longest time before an edit is uploaded")
	keys.DurationVar(&c.HistoryRetention, "history-retention", archive.DefaultHistoryRetention, "with archive-url: how long replaced content is kept")
	keys.DurationVar(&c.DeletedRetention, "deleted-retention", archive.DefaultDeletedRetention, "with archive-url: how long a deleted document can be restored")
	keys.StringVar(&c.Placement, "placement", "follow", "follow, or the benchmark baselines static and central")
	keys.StringVar(&c.CentralSite, "central-site", "", "site that owns every document with central placement")
	keys.DurationVar(&c.StopTimeout, "stop-timeout", 20*time.Second, "how long SIGTERM waits until stopping is safe")
	keys.StringVar(&c.LogLevel, "log-level", "info", "debug, info, warn or error")
	keys.StringVar(&c.LogFormat, "log-format", "json", "json or text")
	keys.StringVar(&c.EmulationFile, "emulation-file", "", "emulated network and faults, written by bivane dev and bivane-bench")
	return keys
}

// ListSharedSettings returns, by key, the settings that are usually equal on all nodes.
func (c *Config) ListSharedSettings() map[string]string {
	return map[string]string{
		"replicas": fmt.Sprint(c.Replicas), "max_replicas": fmt.Sprint(c.MaxReplicas), "transfer_mbit": fmt.Sprint(c.TransferMbit),
		"cache_mb": fmt.Sprint(c.CacheMB), "memory_mb": fmt.Sprint(c.GetRuntimeBytes()>>20 + c.CacheMB + executableMB),
		"max_connections": fmt.Sprint(c.MaxConnections), "messages_per_second": fmt.Sprint(c.MessagesPerSecond),
		"token_issuer": c.TokenIssuer, "token_audience": c.TokenAudience, "max_token_lifetime": c.MaxTokenLifetime.String(),
		"allowed_origins": strings.Join(slices.Sorted(slices.Values(c.AllowedOrigins)), ","),
		"placement":       c.Placement, "stop_timeout": c.StopTimeout.String(), "log_level": c.LogLevel,
	}
}

// AddFlags adds a flag for each key to flags.
func AddFlags(flags *pflag.FlagSet) { flags.AddFlagSet(new(Config).bindKeys()) }

// GetTransferBytesPerSecond converts TransferMbit.
func (c *Config) GetTransferBytesPerSecond() int { return c.TransferMbit * bytesPerMbit }

// GetRuntimeBytes returns the part of memory_mb that is left for the Go runtime.
func (c *Config) GetRuntimeBytes() int {
	memoryMB := cmp.Or(c.MemoryMB, defaultMemoryMB+max(0, c.CacheMB-storage.DefaultCacheBytes>>20))
	return (memoryMB - c.CacheMB - executableMB) << 20
}

// listPaths returns the fields that name files.
func (c *Config) listPaths() []*string {
	paths := []*string{&c.DataDirectory, &c.CAFile, &c.CertFile, &c.KeyFile, &c.TLSCertFile, &c.TLSKeyFile, &c.EmulationFile}
	for index := range c.TokenKeyFiles {
		paths = append(paths, &c.TokenKeyFiles[index])
	}
	return paths
}

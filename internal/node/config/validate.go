package config

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/bivane/fabric/internal/archive"
	"github.com/bivane/fabric/internal/gateway/origin"
)

const (
	minCacheMB = 8
	// minMemoryMB, beside the block cache, holds an idle node and one full memtable.
	minMemoryMB = 192
	// maxCount keeps products of a key's value and a unit far from overflow.
	maxCount = 1_000_000_000
)

// validateKeys returns every problem at once, each with its key.
func (c *Config) validateKeys() (err error) {
	check := func(key string, problem error) {
		if problem != nil {
			err = errors.Join(err, fmt.Errorf("%s: %w", key, problem))
		}
	}
	check("data_dir", checkPresent(c.DataDirectory))
	check("ca_file", checkPresent(c.CAFile))
	check("cert_file", checkPresent(c.CertFile))
	check("key_file", checkPresent(c.KeyFile))
	check("labels", checkLabels(c.Labels))
	for _, seed := range c.Seeds {
		check("seeds", checkDialAddress(seed))
	}
	check("peer_listen", checkListenAddress(c.PeerListen))
	check("client_listen", c.checkHTTPListenAddress(c.ClientListen, c.ClientAdvertise))
	check("admin_listen", c.checkHTTPListenAddress(c.AdminListen, c.AdminAdvertise))
	check("client_listen, peer_listen", checkDistinctPorts(c.ClientListen, c.PeerListen))
	check("client_listen, admin_listen", checkDistinctPorts(c.ClientListen, c.AdminListen))
	check("peer_listen, admin_listen", checkDistinctPorts(c.PeerListen, c.AdminListen))
	if c.PeerAdvertise != "" {
		check("peer_advertise", checkDialAddress(c.PeerAdvertise))
	}
	check("client_advertise", checkURL(c.ClientAdvertise))
	check("admin_advertise", checkURL(c.AdminAdvertise))
	if (c.TLSCertFile == "") != (c.TLSKeyFile == "") {
		check("tls_cert_file, tls_key_file", errors.New("set both or neither"))
	}
	if len(c.TokenKeyFiles) == 0 && c.TokenIssuer+c.TokenAudience != "" {
		check("token_key_files", errors.New("a value is required with token_issuer or token_audience"))
	}
	check("max_token_lifetime", checkDuration(c.MaxTokenLifetime, time.Minute))
	_, originError := origin.NewPolicy(c.AllowedOrigins, len(c.TokenKeyFiles) == 0)
	check("allowed_origins", originError)
	check("replicas", checkOneOf(c.Replicas, 3, 5))
	check("max_replicas", checkCount(c.MaxReplicas, 1))
	check("transfer_mbit", checkCount(c.TransferMbit, 1))
	check("cache_mb", checkCount(c.CacheMB, minCacheMB))
	if c.MemoryMB != 0 {
		check("memory_mb", checkCount(c.MemoryMB, minMemoryMB+c.CacheMB))
	}
	check("max_connections", checkCount(c.MaxConnections, 1))
	check("messages_per_second", checkCount(c.MessagesPerSecond, 1))
	check("placement", checkOneOf(c.Placement, "follow", "static", "central"))
	if c.Placement == "central" {
		check("central_site", checkPresent(c.CentralSite))
	}
	if c.StopTimeout < 0 {
		check("stop_timeout", fmt.Errorf("%v is negative", c.StopTimeout))
	}
	if c.ArchiveURL != "" {
		_, urlError := c.openStore(context.Background(), c.ArchiveURL)
		check("archive_url", urlError)
	}
	_, storeError := c.OpenResidencyStores(context.Background())
	check("residency_archive_urls", storeError)
	check("archive_interval", checkDuration(c.ArchiveInterval, archive.MinInterval))
	check("history_retention", checkDuration(c.HistoryRetention, time.Second))
	check("deleted_retention", checkDuration(c.DeletedRetention, time.Second))
	check("log_level", checkOneOf(c.LogLevel, "debug", "info", "warn", "error"))
	check("log_format", checkOneOf(c.LogFormat, "json", "text"))
	return err
}

func checkPresent(value string) error {
	if value == "" {
		return errors.New("a value is required")
	}
	return nil
}

func checkOneOf[T comparable](value T, allowed ...T) error {
	if !slices.Contains(allowed, value) {
		return fmt.Errorf("expected one of %v, got %#v", allowed, value)
	}
	return nil
}

func checkCount(value, minimum int) error {
	if value < minimum || value > maxCount {
		return fmt.Errorf("expected %d to %d, got %d", minimum, maxCount, value)
	}
	return nil
}

func checkDuration(value, minimum time.Duration) error {
	if value < minimum {
		return fmt.Errorf("expected at least %v, got %v", minimum, value)
	}
	return nil
}

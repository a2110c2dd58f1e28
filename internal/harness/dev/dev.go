// Package dev runs the development cluster of `bivane dev`.
package dev

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/storage/objectstore"
)

const (
	parentPollInterval   = 200 * time.Millisecond
	archiveDirectoryName = "archive"
)

// Options are the flags of `bivane dev`. A count of 0 keeps what Directory was last run with.
type Options struct {
	Directory, SitesFile    string
	SiteCount, NodesPerSite int
	BasePort                int
	// An empty ArchiveURL selects a directory in Directory.
	ArchiveURL      string
	ArchiveInterval time.Duration
	RequiresTokens  bool
}

// Run runs the cluster until ctx ends.
func Run(ctx context.Context, options Options, output io.Writer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	executable, err := os.Executable()
	if err != nil {
		return err
	}
	// `go run` does not pass SIGTERM on, and would leave the cluster running.
	if strings.Contains(executable, "go-build") {
		go cancelOnParentExit(ctx, cancel)
	}
	if err := checkEnvironment(output); err != nil {
		return err
	}
	layout, err := resolveLayout(options)
	if err != nil {
		return err
	}
	if options.ArchiveURL == "" {
		path, err := filepath.Abs(filepath.Join(options.Directory, archiveDirectoryName))
		if err != nil {
			return err
		}
		options.ArchiveURL = objectstore.FormatDirectoryURL(path)
	} else if _, err := objectstore.Open(ctx, options.ArchiveURL); err != nil {
		return fmt.Errorf("--archive-url: %w", err)
	}
	if options.BasePort == 0 {
		ports, err := launcher.ReservePorts(layout.countNodePorts() + 1)
		if err != nil {
			return err
		}
		defer ports.Close()
		options.BasePort = ports.First
	}
	if err := runCluster(ctx, executable, options, layout, output); ctx.Err() == nil {
		return err
	}
	fmt.Fprintln(output, "Stopped every node.")
	return nil
}

func runCluster(ctx context.Context, executable string, options Options, layout *layout, output io.Writer) error {
	var isReady atomic.Bool
	// Nodes run a copy, because `go run` deletes its executable.
	binary := filepath.Join(options.Directory, "bin", "bivane")
	tokenKey, err := prepareTokenKey(options)
	if err != nil {
		return err
	}
	cluster, err := launcher.New(launcher.Config{
		TokenKey: tokenKey,
		Binary:   binary, Directory: options.Directory, BasePort: options.BasePort,
		Map: layout.buildMap(), NodeCounts: slices.Repeat([]int{layout.NodesPerSite}, len(layout.Sites)),
		ArchiveURL: options.ArchiveURL, ArchiveInterval: options.ArchiveInterval, RegionLabels: launcher.LabelsInFile,
		OnProgress: func(message string) { fmt.Fprintln(output, message) },
		OnExit: func(node *launcher.Node, cause error) {
			if isReady.Load() && ctx.Err() == nil {
				fmt.Fprintf(output, "Node %s ended: %v\nRestart it with: %s\n", node.Name, cause, strings.Join(node.Argv(), " "))
			}
		},
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := prepareDirectory(options.Directory, layout, executable, binary); err != nil {
		return err
	}
	demo, err := serveDemo(cluster, layout, options.BasePort+layout.countNodePorts())
	if err != nil {
		return err
	}
	defer demo.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	isReady.Store(true)
	if err := publishManifest(cluster, "http://"+demo.Addr+"/", options.Directory, output); err != nil {
		return err
	}
	<-ctx.Done()
	return nil
}

func prepareDirectory(directory string, layout *layout, executable, binary string) error {
	if err := os.RemoveAll(filepath.Join(directory, ManifestFileName)); err != nil {
		return err
	}
	if err := writeJSON(filepath.Join(directory, layoutFileName), layout); err != nil {
		return err
	}
	program, err := os.ReadFile(executable)
	if err != nil {
		return err
	}
	return launcher.WriteFile(binary, program, 0o755)
}

func cancelOnParentExit(ctx context.Context, cancel context.CancelFunc) {
	for parentID := os.Getppid(); ctx.Err() == nil && os.Getppid() == parentID; {
		time.Sleep(parentPollInterval)
	}
	cancel()
}

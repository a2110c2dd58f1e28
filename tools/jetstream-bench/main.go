// Command jetstream-bench saturates the fabric and NATS JetStream with the same load. Each system
// has three servers, each pinned to one core, keeps three replicas, and syncs before it acknowledges.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

const serverCount = 3

type options struct {
	systemNames                                             []string
	cores                                                   []int
	documentCount, outstandingCount, runCount, memoryMB     int
	zipfExponent                                            float64
	seed                                                    uint64
	warmup, duration, setupTimeout                          time.Duration
	dataDirectory, nodeBinary, natsBinary, profileDirectory string
	measuresColdOpens                                       bool
}

// system is a running cluster with a client.
type system interface {
	// createDocument prepares a document and returns its editors. It is called concurrently.
	createDocument(ctx context.Context, documentIndex, editorCount int) ([]editor, error)
	// countEdits returns the number of edits that all documents store.
	countEdits(ctx context.Context, documentCount int) (uint64, error)
	closeClients()
}

// editor sends one edit, and calls done when it is acknowledged or has failed.
type editor func(data []byte, done func(error)) error

var starters = map[string]func(context.Context, *cluster) (system, error){
	"fabric":                  startFabric,
	"jetstream-single-stream": startSingleStream,
	"jetstream-per-document":  startStreamPerDocument,
}

func main() {
	var o options
	pflag.StringSliceVar(&o.systemNames, "systems", []string{"fabric", "jetstream-single-stream", "jetstream-per-document"},
		"systems to run alternately")
	pflag.IntSliceVar(&o.cores, "cores", []int{0, 1, 2}, "core of each server")
	pflag.IntVar(&o.documentCount, "documents", 1000, "number of documents")
	pflag.IntVar(&o.outstandingCount, "outstanding", 2048, "unacknowledged edits at any time")
	pflag.IntVar(&o.runCount, "runs", 3, "runs of each system, each on a new cluster")
	pflag.IntVar(&o.memoryMB, "memory-mb", 1024, "memory_mb of the fabric's nodes")
	pflag.Float64Var(&o.zipfExponent, "zipf", 0.9, "skew over the documents")
	pflag.Uint64Var(&o.seed, "seed", 1, "seed of the first run")
	pflag.DurationVar(&o.warmup, "warmup", 5*time.Second, "load before the measurement")
	pflag.DurationVar(&o.duration, "duration", 15*time.Second, "length of the measurement")
	pflag.DurationVar(&o.setupTimeout, "setup-timeout", 10*time.Minute, "limit on creating the documents")
	pflag.StringVar(&o.dataDirectory, "data-directory", os.TempDir(), "parent of the servers' temporary directories")
	pflag.StringVar(&o.natsBinary, "nats-binary", "", "nats-server executable (default: built from this module)")
	pflag.StringVar(&o.nodeBinary, "node-binary", "", "bivane executable (default: built from this checkout)")
	pflag.StringVar(&o.profileDirectory, "profile-directory", "", "directory for CPU, allocation and heap profiles of the fabric's nodes")
	pflag.BoolVar(&o.measuresColdOpens, "cold-opens", false, "measure the fabric's open and first edit of each closed document instead")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if err := runBenchmark(ctx, o); err != nil {
		log.Fatal(err)
	}
}

func (o options) validateFlags() error {
	for _, name := range o.systemNames {
		if starters[name] == nil {
			return fmt.Errorf("--systems has the unknown name %q", name)
		}
	}
	if len(o.cores) != serverCount || min(o.documentCount, o.outstandingCount) < 1 || o.duration < time.Second {
		return errors.New("--cores needs 3 values, --documents and --outstanding at least 1, and --duration at least 1s")
	}
	return nil
}

func runBenchmark(ctx context.Context, o options) error {
	if err := o.validateFlags(); err != nil {
		return err
	}
	binaryDirectory, err := os.MkdirTemp("", "jetstream-bench-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(binaryDirectory)
	if o.natsBinary == "" {
		o.natsBinary = filepath.Join(binaryDirectory, "nats-server")
		if err := runCommand(ctx, "go", "build", "-o", o.natsBinary, "github.com/nats-io/nats-server/v2"); err != nil {
			return err
		}
	}
	if o.nodeBinary == "" {
		o.nodeBinary = filepath.Join(binaryDirectory, "bivane")
		if err := runCommand(ctx, "go", "-C", "../..", "build", "-o", o.nodeBinary, "./cmd/bivane"); err != nil {
			return err
		}
	}
	for range o.runCount {
		for _, name := range o.systemNames {
			if err := runSystem(ctx, o, name); err != nil {
				return fmt.Errorf("%s: %w", name, err)
			}
		}
		o.seed++
	}
	return nil
}

// runSystem measures one system on a new cluster and prints the result as a line of JSON.
func runSystem(ctx context.Context, o options, name string) error {
	servers, err := newCluster(o)
	if err != nil {
		return err
	}
	defer servers.stopServers()
	setupStart := time.Now()
	setupContext, cancel := context.WithTimeout(ctx, o.setupTimeout)
	defer cancel()
	target, err := starters[name](setupContext, servers)
	if err != nil {
		return err
	}
	defer target.closeClients()
	if fabric, isFabric := target.(*fabricSystem); isFabric && o.measuresColdOpens {
		return fabric.measureColdOpens(setupContext, servers)
	}
	load, err := prepareLoad(setupContext, o, target)
	if err != nil {
		return err
	}
	measured := result{System: name, Documents: o.documentCount, SetupSeconds: int(time.Since(setupStart).Seconds())}
	if err := load.measureThroughput(ctx, servers, &measured); err != nil {
		return err
	}
	if err := load.verifyStored(ctx, target); err != nil {
		return err
	}
	return json.NewEncoder(os.Stdout).Encode(measured)
}

func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, arguments, err, output)
	}
	return nil
}

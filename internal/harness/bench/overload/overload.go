// Package overload loads one node beyond its capacity, and measures its goodput, its memory and the
// latency of a typist on another document.
package overload

import (
	"context"
	"fmt"
	"io"
	"os"
	"runtime"
	"time"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/internal/harness/emulation/geography"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/security/auth"
)

const (
	siteCount = 3
	// quietDuration is the length of each phase without load.
	quietDuration    = 5 * time.Second
	capacityDuration = 8 * time.Second
)

// Options describes a run.
type Options struct {
	Load, Interface            string
	Factor                     float64
	Duration                   time.Duration
	ClientCount, DocumentCount int
	Processors, BasePort       int
	UsesRealDisk               bool
	// HasTenants gives the load and the typist the tokens of two tenants.
	HasTenants bool
	NodeBinary string
	// TypistCommand, followed by a client URL, calls RunTypist in another process.
	TypistCommand []string
}

// run is one measurement of target, which is the first node of cluster.
type run struct {
	*Options
	cluster   *launcher.Cluster
	target    *launcher.Node
	http      *httpClient
	output    io.Writer
	directory string
	// Both tokens are empty without HasTenants.
	loadToken, typistToken string
}

// Run starts a cluster, applies options.Load, and writes the figures of each phase to output.
func Run(ctx context.Context, options *Options, output io.Writer) error {
	prepare := workloads[workloadKey{options.Load, options.Interface}]
	if prepare == nil {
		return fmt.Errorf("the interface %q has no load %q", options.Interface, options.Load)
	}
	directory, err := os.MkdirTemp("", "bivane-overload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	selectedCount := siteCount
	if options.Load == "import" {
		selectedCount = importSiteCount
	}
	world, err := geography.LoadBuiltIn().SelectDevelopmentSites(selectedCount)
	if err != nil {
		return err
	}
	cluster, err := launcher.New(launcher.Config{
		Binary: options.NodeBinary, Directory: directory, Map: world, EmulateDisk: !options.UsesRealDisk,
		BasePort: options.BasePort, Processors: options.Processors, RequiresTokens: options.HasTenants,
		OnExit: func(node *launcher.Node, cause error) { fmt.Fprintf(output, "node %s exited: %v\n", node.Name, cause) },
	})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := cluster.Start(ctx); err != nil {
		return err
	}
	runtime.GOMAXPROCS(max(1, runtime.GOMAXPROCS(0)-siteCount*options.Processors))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	target := cluster.Nodes()[0]
	r := &run{Options: options, cluster: cluster, target: target, output: output, directory: directory}
	if err := r.issueTokens(); err != nil {
		return err
	}
	r.http = newHTTPClient(target.ClientURL, r.loadToken)
	load, err := prepare(r, ctx)
	if err != nil {
		return fmt.Errorf("prepare the load: %w", err)
	}
	return r.measurePhases(ctx, load)
}

func (r *run) issueTokens() (err error) {
	if !r.HasTenants {
		return nil
	}
	claims := &auth.Claims{Prefix: new("typist"), Permissions: []auth.Permission{auth.Write}}
	claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(24 * time.Hour))
	r.loadToken = r.cluster.Token()
	r.typistToken, err = auth.SignToken(r.cluster.TokenKey(), claims)
	return err
}

func (r *run) measurePhases(ctx context.Context, load *workload) error {
	waitQuietly := func(*tally) { sleep(ctx, quietDuration) }
	idle, recovery := phase{"idle", waitQuietly}, phase{"recovery", waitQuietly}
	phases := []phase{idle, {r.Load, load.runBurst}, recovery}
	if load.burstCount == 0 {
		var perSecond float64
		capacity := phase{"capacity", func(results *tally) { perSecond = load.measureCapacity(ctx, results) }}
		overload := phase{"overload", func(results *tally) { load.offerRate(ctx, r.Factor*perSecond, r.Duration, results) }}
		// The capacity is measured again, because it falls as the store grows.
		phases = []phase{idle, capacity, overload, recovery, idle, capacity}
	}
	for _, next := range phases {
		if err := r.measurePhase(ctx, next); err != nil {
			return err
		}
	}
	return r.writeCounters(ctx)
}

// sleep returns false if ctx ends before duration has passed.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Command bivane runs and operates the nodes of a Bivane cluster.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/cli"
)

const (
	errorOutputTimeout = 2 * time.Second
	// heapSampleBytes is the mean distance between the samples of the heap profile. The default of 512 KiB costs a busy event loop 1%.
	heapSampleBytes = 4 << 20
)

// A node replaces its process to start a new boot. Only the main thread carries the parent-death
// signal through that.
func init() { runtime.LockOSThread() }

func main() {
	runtime.MemProfileRate = heapSampleBytes
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	// The first signal starts a graceful stop, and a second one ends the process.
	context.AfterFunc(ctx, stop)
	if err := cli.NewRootCommand().ExecuteContext(ctx); err != nil {
		// A failed node must end even if nobody reads its standard error.
		time.AfterFunc(errorOutputTimeout, func() { os.Exit(1) })
		fmt.Fprintln(os.Stderr, "bivane:", err)
		os.Exit(1)
	}
}

// Command bivane-bench runs scenarios against real node processes and in the simulator.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/cli/usage"
)

const (
	exitCheckFailed = 1
	exitBadInput    = 2
)

// errCheckFailed marks a completed run in which a promise or an expectation did not hold.
var errCheckFailed = errors.New("check failed")

func newRootCommand() *cobra.Command {
	return usage.NewRootCommand("bivane-bench", "Measure and check the Bivane fabric under load and faults",
		newRunCommand(), newReportCommand(), newGeneratorCommand(), newReplayCommand(), newSimulateCommand(),
		newOverloadCommand(), newTCPCommand(), newTypistCommand())
}

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err == nil {
		return
	}
	fmt.Fprintln(os.Stderr, "bivane-bench:", err)
	if errors.Is(err, errCheckFailed) {
		os.Exit(exitCheckFailed)
	}
	os.Exit(exitBadInput)
}

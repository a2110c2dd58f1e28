package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client"
)

const defaultClientURL = "http://127.0.0.1:7400"

// docFlags holds the flags that all document commands share.
type docFlags struct {
	url, token, caFile string
	residency          string
	timeout            time.Duration
	json               bool
}

// docCall is one run of a document command.
type docCall struct {
	*docFlags
	command    *cobra.Command
	client     *client.Client
	documentID string
	// arguments follow the document ID.
	arguments []string
}

func newDocCommand() *cobra.Command {
	flags := &docFlags{}
	command := newCommandGroup("doc", "Create, edit, read and manage documents")
	shared := command.PersistentFlags()
	shared.StringVar(&flags.url, "url", "", "client URL of a node (default $BIVANE_URL or "+defaultClientURL+")")
	shared.StringVar(&flags.token, "token", "", "access token (default $BIVANE_TOKEN)")
	shared.StringVar(&flags.caFile, "ca-file", os.Getenv("BIVANE_CA_FILE"),
		"authority to trust for HTTPS, beside the system's (BIVANE_CA_FILE)")
	shared.DurationVar(&flags.timeout, "timeout", 30*time.Second, "how long to retry each step; a transfer that makes progress may take longer")
	shared.BoolVar(&flags.json, "json", false, "print JSON")
	refuseEmptyFlags(shared, "url")
	command.AddCommand(
		newDocCreateCommand(flags),
		newDocAppendCommand(flags),
		newDocCompactCommand(flags),
		newDocReadCommand(flags),
		newDocTailCommand(flags),
		newDocVersionsCommand(flags),
		newDocSnapshotCommand(flags),
		flags.newCommand("locate ID", "Show a document's owner and replicas, the route to it, and why it is there",
			cobra.ExactArgs(1), (*docCall).locateDocument),
		newDocMoveCommand(flags),
		newDocListCommand(flags),
		newDocChangesCommand(flags),
		newDocRevokeCommand(flags),
		flags.newCommand("delete ID", "Erase a document; its ID can never be used again", cobra.ExactArgs(1), (*docCall).deleteDocument),
	)
	refuseConflictingFlags(command)
	return command
}

// newCommand returns a command that connects and then calls run. Its first argument is the document ID.
func (f *docFlags) newCommand(usage, summary string, checkArguments cobra.PositionalArgs, run func(*docCall) error) *cobra.Command {
	return &cobra.Command{
		Use: usage, Short: summary, Args: checkArguments,
		RunE: func(command *cobra.Command, arguments []string) error {
			if f.timeout <= 0 {
				return fmt.Errorf("--timeout is %v; it must be positive", f.timeout)
			}
			connected, err := f.connectClient(command)
			if err != nil {
				return err
			}
			defer connected.Close()
			err = run(&docCall{docFlags: f, command: command, client: connected, documentID: arguments[0], arguments: arguments[1:]})
			if errors.Is(err, context.Canceled) && command.Context().Err() == nil {
				return fmt.Errorf("no result within --timeout %v; if the command writes, it may still take effect: %w", f.timeout, err)
			}
			return err
		},
	}
}

func (f *docFlags) getToken(command *cobra.Command) string {
	if command.Flags().Changed("token") {
		return f.token
	}
	return os.Getenv("BIVANE_TOKEN")
}

// connectClient fails at once if the first attempt does. Later failures cause a failover.
func (f *docFlags) connectClient(command *cobra.Command) (*client.Client, error) {
	ctx, cancel := context.WithCancelCause(command.Context())
	defer cancel(nil)
	config := client.Config{URLs: []string{cmp.Or(f.url, os.Getenv("BIVANE_URL"), defaultClientURL)}, OnDialError: cancel}
	if token := f.getToken(command); token != "" {
		config.Token = func(context.Context, string) (string, error) { return token, nil }
	}
	var err error
	if config.TLSConfig, err = loadClientTLSConfig(f.caFile); err != nil {
		return nil, err
	}
	connected, err := client.New(config)
	if err != nil {
		return nil, err
	}
	if connected.WaitConnected(ctx) != nil {
		connected.Close()
		return nil, fmt.Errorf("%w; --url must be the client URL of a node that is ready", context.Cause(ctx))
	}
	return connected, nil
}

// newStepContext returns a context that is canceled after --timeout, once no transfer makes progress.
func (c *docCall) newStepContext() (context.Context, context.CancelFunc) {
	const pollInterval = 10 * time.Millisecond
	ctx, cancel := context.WithCancel(c.command.Context())
	timer := time.AfterFunc(c.timeout, func() {
		for ctx.Err() == nil && c.client.IsTransferring() {
			time.Sleep(pollInterval)
		}
		cancel()
	})
	context.AfterFunc(ctx, func() { timer.Stop() })
	return ctx, cancel
}

// printResult prints value with --json, and else the formatted line.
func (c *docCall) printResult(value any, format string, arguments ...any) error {
	if c.json {
		return printJSON(c.command.OutOrStdout(), value)
	}
	_, err := fmt.Fprintf(c.command.OutOrStdout(), format+"\n", arguments...)
	return err
}

func addHistoryFlag(command *cobra.Command, historyID *uint64) {
	command.Flags().Uint64Var(historyID, "history-id", 0, "fail unless the document still has this history_id, which --json prints")
}

func (f *docFlags) addResidencyFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.residency, "residency", "", "keep a new document at the nodes with this label; fail if it exists without")
	refuseEmptyFlags(command.Flags(), "residency")
}

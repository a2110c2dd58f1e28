package cli

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/node/admin"
)

const (
	// adminCallTimeout exceeds the time for which a node waits for the slowest other node.
	adminCallTimeout     = time.Minute
	progressPollInterval = time.Second
	// progressRepeatInterval is the time after which an unchanged progress line is printed again.
	progressRepeatInterval = 15 * time.Second
	// obstacleTimeout is the time after which an obstacle is no longer taken for a restart or an election.
	obstacleTimeout = 30 * time.Second
)

func callAdmin(ctx context.Context, client admin.Client, method, path string, body, result any) error {
	ctx, cancel := context.WithTimeout(ctx, adminCallTimeout)
	defer cancel()
	err := client.Call(ctx, method, path, body, result)
	if errors.Is(err, context.DeadlineExceeded) {
		return fmt.Errorf("the node at %s did not answer within %v; repeat the command, or send it to another node: %w", client.URL, adminCallTimeout, err)
	}
	return err
}

// followProgress polls the status and prints the result of describe until that is empty. An error
// beside a result is an obstacle, which ends the wait if it lasts for obstacleTimeout.
func followProgress(
	command *cobra.Command, client admin.Client, query url.Values, describe func(*wire.ClusterStatus) (string, error),
) error {
	var lastLine string
	var printedAt time.Time
	for unobstructedAt := time.Now(); ; {
		status := &wire.ClusterStatus{}
		if err := callAdmin(command.Context(), client, http.MethodGet, admin.PathStatus+"?"+query.Encode(), nil, status); err != nil {
			return fmt.Errorf("the operation continues, but its progress is unknown: %w", err)
		}
		line, err := describe(status)
		if index := slices.IndexFunc(status.Nodes, (*wire.NodeStatus).GetCensusLate); index >= 0 {
			line, err = fmt.Sprintf("Waiting for node %q, which is too busy to count its splits.", status.Nodes[index].Name), nil
		} else if status.Partial {
			line = fmt.Sprintf("Waiting for node %q to join the cluster, and to hear from every site.", status.ReportedBy)
			err = fmt.Errorf("the progress is unknown, because node %q has not joined the cluster, or some sites do not answer it: ask another node", status.ReportedBy)
		}
		if err == nil {
			unobstructedAt = time.Now()
		}
		if line == "" || time.Since(unobstructedAt) >= obstacleTimeout {
			return err
		}
		if line != lastLine || time.Since(printedAt) >= progressRepeatInterval {
			lastLine, printedAt = line, time.Now()
			command.PrintErrln(line)
		}
		select {
		case <-command.Context().Done():
			return errors.New("stopped waiting; the replicas keep moving")
		case <-time.After(progressPollInterval):
		}
	}
}

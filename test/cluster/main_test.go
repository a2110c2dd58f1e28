// Package cluster_test runs the bivane command as its users do.
package cluster_test

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

// The timeout only ends a test that hangs. Latency bounds belong to the bench's scenarios.
const (
	waitTimeout  = 90 * time.Second
	pollInterval = 20 * time.Millisecond
)

func TestMain(m *testing.M) { launchertest.Main(m) }

func waitUntil(t *testing.T, check func(t *assert.CollectT)) {
	t.Helper()
	require.EventuallyWithT(t, check, waitTimeout, pollInterval)
}

type statusError struct {
	status int
	body   string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.status, e.body) }

func sendRequest(ctx context.Context, method, url, body string, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	if response.StatusCode >= http.StatusMultipleChoices {
		return &statusError{response.StatusCode, string(data)}
	}
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(data, result)
}

// sendWithRetries repeats a request after a connection failure or a retryable status.
func sendWithRetries(ctx context.Context, method, url, body string, result any) error {
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	for ticks := time.Tick(pollInterval); ; <-ticks {
		err := sendRequest(ctx, method, url, body, result)
		if refusal, isRefusal := errors.AsType[*statusError](err); err == nil || ctx.Err() != nil ||
			isRefusal && refusal.status != http.StatusServiceUnavailable {
			return err
		}
	}
}

func retryRequest(t *testing.T, method, url, body string, result any) {
	t.Helper()
	require.NoError(t, sendWithRetries(t.Context(), method, url, body, result), "%s %s", method, url)
}

type ack struct {
	Seq      int
	Owner    string
	StoredAt []string `json:"stored_at"`
}

// document remembers the acknowledged edits of its only writer.
type document struct {
	id    string
	edits []string
}

func (d *document) appendEdit(t *testing.T, clientURL string) (reply ack) {
	t.Helper()
	d.edits = append(d.edits, fmt.Sprintf("edit %d of %s", len(d.edits)+1, d.id))
	url := fmt.Sprintf("%s/v1/docs/%s/edits?client_id=writer&client_seq=%d", clientURL, d.id, len(d.edits))
	retryRequest(t, http.MethodPost, url, d.edits[len(d.edits)-1], &reply)
	require.Equal(t, len(d.edits), reply.Seq)
	require.GreaterOrEqual(t, len(reply.StoredAt), 2)
	return reply
}

func (d *document) checkEdits(t *testing.T, clientURL string) {
	t.Helper()
	var page struct{ Edits []struct{ Data []byte } }
	retryRequest(t, http.MethodGet, clientURL+"/v1/docs/"+d.id, "", &page)
	var edits []string
	for _, edit := range page.Edits {
		edits = append(edits, string(edit.Data))
	}
	require.Equal(t, d.edits, edits, "read at %s", clientURL)
}

package cluster_test

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
)

func TestDrainAndRemoveKeepEveryEdit(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 5), NodeCounts: []int{2, 1, 1, 1, 1}})
	runCommand := func(arguments ...string) []byte {
		output, err := cluster.RunCommand(t.Context(), arguments...)
		require.NoError(t, err)
		return output
	}
	first, second, drained, lost := cluster.Nodes()[0], cluster.Nodes()[1], cluster.Nodes()[2], cluster.Nodes()[3]
	var documents []*document
	for index := range 24 {
		documents = append(documents, &document{id: fmt.Sprintf("notes-%d", index)})
		documents[index].appendEdit(t, cluster.Nodes()[index%6].ClientURL)
	}

	runCommand("node", "drain", second.Name)
	require.Regexp(t, second.Name+` +\S+ +draining +true +0 `, string(runCommand("status")))
	runCommand("node", "drain", "--cancel", second.Name)
	runCommand("site", "remove", drained.Site)
	require.NoError(t, drained.Kill())

	_, err := cluster.RunCommand(t.Context(), "site", "remove", "--lost", lost.Site)
	require.ErrorContains(t, err, "is running")
	require.NoError(t, lost.Kill())
	runCommand("site", "remove", "--lost", "--wait", lost.Site)

	var status map[string]any
	require.NoError(t, json.Unmarshal(runCommand("status", "--json"), &status))
	require.Subset(t, status, map[string]any{"splits": 24.0, "under_replicated_splits": 0.0, "unavailable_splits": 0.0})
	require.Len(t, status["nodes"], 4)
	require.Subset(t, status["nodes"].([]any)[0], map[string]any{"state": "healthy", "safe_to_stop": true})
	for _, document := range documents {
		document.appendEdit(t, first.ClientURL)
		document.checkEdits(t, second.ClientURL)
	}
}

func TestAdminPort(t *testing.T) {
	adminURL := launchertest.Start(t, launcher.Config{}).Nodes()[0].AdminURL

	t.Run("refuses malformed commands", func(t *testing.T) {
		for body, expected := range map[string]string{
			``:                               "exactly one of",
			`[]`:                             "not a valid JSON request",
			`{"mode": "forced"}`:             "exactly one of",
			`{"site": "a", "node": "b"}`:     "exactly one of",
			`{"site": "a", "lost": true}`:    "unknown field",
			`{"site": "a", "mode": "quick"}`: "expected one of",
		} {
			var encoded any
			if body != "" {
				encoded = json.RawMessage(body)
			}
			require.ErrorContains(t, admin.Client{URL: adminURL}.Call(t.Context(), http.MethodPost, admin.PathRemove, encoded, nil), expected)
		}
	})

	t.Run("exports the metrics that the alerts and their documentation name", func(t *testing.T) {
		response, err := http.Get(adminURL + "/metrics")
		require.NoError(t, err)
		defer response.Body.Close()
		metrics, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		readFile := func(path string) string {
			data, err := os.ReadFile("../../" + path)
			require.NoError(t, err)
			return string(data)
		}
		rules, runbooks := readFile("deploy/prometheus/alerts.yml"), readFile("docs/operations/runbooks.md")
		for _, name := range regexp.MustCompile(`bivane_\w+`).FindAllString(rules+runbooks+readFile("docs/reference/status.md"), -1) {
			require.Regexp(t, `(?m)^(# TYPE )?`+name+`\b`, string(metrics))
		}
		for _, match := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(rules, -1) {
			require.Contains(t, runbooks, "\n## "+match[1]+"\n")
		}
	})
}

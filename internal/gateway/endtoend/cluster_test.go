package endtoend

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
)

const testTimeout = 2 * time.Minute

func TestMain(m *testing.M) { launchertest.Main(m) }

func startCluster(t testing.TB, siteCount int) *launcher.Cluster {
	return launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, siteCount), Placement: "static"})
}

func newContext(t testing.TB) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	t.Cleanup(cancel)
	return ctx
}

func newClient(t testing.TB, node *launcher.Node) *client.Client {
	connected, err := client.New(client.Config{URLs: []string{node.ClientURL}})
	require.NoError(t, err)
	t.Cleanup(connected.Close)
	return connected
}

func openSession(t testing.TB, c *client.Client, documentID string, options client.SessionOptions) *client.Session {
	session, err := c.Open(documentID, options)
	require.NoError(t, err)
	return session
}

func appendEdits(t testing.TB, session *client.Session, edits ...string) {
	t.Helper()
	for _, edit := range edits {
		_, err := session.Submit([]byte(edit))
		require.NoError(t, err)
	}
	require.NoError(t, session.Flush(newContext(t)))
}

// reply is an HTTP response with a JSON object or an empty body.
type reply struct {
	*http.Response
	fields map[string]any
}

// sendRequest sends a request such as "GET /v1/sites".
func sendRequest(t testing.TB, node *launcher.Node, methodAndPath, body string) reply {
	t.Helper()
	method, path, _ := strings.Cut(methodAndPath, " ")
	request, err := http.NewRequestWithContext(t.Context(), method, node.ClientURL+path, strings.NewReader(body))
	require.NoError(t, err)
	response, err := http.DefaultTransport.RoundTrip(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	result := reply{Response: response}
	if len(content) > 0 {
		require.NoError(t, json.Unmarshal(content, &result.fields), "%s", content)
	}
	return result
}

// requireReply checks the status, and that the body has the fields of the JSON object expectedFields.
func requireReply(t testing.TB, node *launcher.Node, methodAndPath, body string, expectedStatus int, expectedFields string) reply {
	t.Helper()
	actual := sendRequest(t, node, methodAndPath, body)
	require.Equal(t, expectedStatus, actual.StatusCode, "%s: %v", methodAndPath, actual.fields)
	var expected map[string]any
	require.NoError(t, json.Unmarshal([]byte(expectedFields), &expected))
	edits, _ := actual.fields["edits"].([]any)
	for _, edit := range edits {
		if editTime, hasTime := edit.(map[string]any)["time"]; hasTime { // edits of earlier releases have none
			require.Regexp(t, `^\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{3}Z$`, editTime)
			delete(edit.(map[string]any), "time")
		}
	}
	require.Subset(t, actual.fields, expected, methodAndPath)
	return actual
}

// listReplicaNodes returns the nodes with a replica of a document, its owner first, and the others.
func listReplicaNodes(t testing.TB, cluster *launcher.Cluster, c *client.Client, documentID string) (holders, others []*launcher.Node) {
	location, err := c.Locate(newContext(t), documentID)
	require.NoError(t, err)
	for _, node := range cluster.Nodes() {
		switch {
		case node.Site == location.Owner:
			holders = slices.Insert(holders, 0, node)
		case slices.ContainsFunc(location.Replicas, func(replica *protocol.Replica) bool { return replica.Node == node.Name }):
			holders = append(holders, node)
		default:
			others = append(others, node)
		}
	}
	return holders, others
}

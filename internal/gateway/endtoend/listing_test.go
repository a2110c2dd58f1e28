package endtoend

import (
	"encoding/json"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/auth"
)

func listIDs(page reply, field string) (documentIDs []string) {
	for _, item := range page.fields[field].([]any) {
		documentIDs = append(documentIDs, item.(map[string]any)["id"].(string))
	}
	return documentIDs
}

func TestListingAndFeedOverHTTP(t *testing.T) {
	cluster := startCluster(t, 3)
	node, other := cluster.Nodes()[0], cluster.Nodes()[1]
	requireReply(t, node, "GET /v1/docs", "", 200, `{"documents": [], "more": false}`)
	for _, escapedID := range []string{"team-7%2Fb", "team-7", "team-7%2Fa", "team-70%2Fa"} {
		requireReply(t, node, "PUT /v1/docs/"+escapedID, "", 201, `{}`)
	}
	require.Equal(t, []string{"team-7", "team-7/a"}, listIDs(requireReply(t, other, "GET /v1/docs?prefix=team-7&limit=2", "", 200, `{"more": true}`), "documents"))
	require.Equal(t, []string{"team-7/b"}, listIDs(requireReply(t, other, "GET /v1/docs?prefix=team-7&after=team-7/a", "", 200, `{"more": false}`), "documents"))
	first := requireReply(t, node, "GET /v1/changes?prefix=team-7", "", 200, `{"more": false}`)
	require.ElementsMatch(t, []string{"team-7", "team-7/a", "team-7/b"}, listIDs(first, "changes"))
	path := fmt.Sprint("GET /v1/changes?prefix=team-7&cursor=", first.fields["cursor"])
	requireReply(t, other, path, "", 200, `{"changes": []}`)

	var polls sync.WaitGroup
	for range 12 {
		polls.Go(func() { requireReply(t, other, path+"&wait_s=6", "", 200, `{"changes": []}`) })
	}
	polls.Wait()

	deletion, err := http.NewRequestWithContext(t.Context(), http.MethodDelete, node.ClientURL+"/v1/docs/team-7%2Fa", nil)
	require.NoError(t, err)
	time.AfterFunc(200*time.Millisecond, func() { _, _ = http.DefaultClient.Do(deletion) })
	awaited := requireReply(t, other, path+"&wait_s=50", "", 200, `{}`)
	require.Equal(t, []string{"team-7/a"}, listIDs(awaited, "changes"))
	require.Equal(t, true, awaited.fields["changes"].([]any)[0].(map[string]any)["deleted"])

	requireReply(t, node, strings.Replace(path, "team-7", "team-70", 1), "", 410, `{"code": "invalid_cursor"}`)
	for _, query := range []string{"docs?limit=0", "docs?limit=1001", "docs?prefix=%FF", "docs?after=%FF", "docs?cursor=a", "changes?wait_s=-1"} {
		requireReply(t, node, "GET /v1/"+query, "", 400, `{"code": "invalid_request"}`)
	}
}

func TestListingAndFeedNeedAPrefixThatCoversTheirs(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Placement: "static", RequiresTokens: true})
	signToken := func(claims auth.Claims) string {
		claims.Permissions, claims.ExpiresAt = []auth.Permission{auth.Write}, jwt.NewNumericDate(time.Now().Add(time.Hour))
		token, err := auth.SignToken(cluster.TokenKey(), &claims)
		require.NoError(t, err)
		return token
	}
	tenantToken, documentToken := signToken(auth.Claims{Prefix: new("team-7")}), signToken(auth.Claims{Document: new("team-7")})
	runCommand(t, cluster, "doc", "create", "team-7/a", "--token", tenantToken)
	require.Contains(t, runCommand(t, cluster, "doc", "list", "team-7/", "--token", tenantToken), `"team-7/a"`)
	var page protocol.ChangePageJSON
	require.NoError(t, json.Unmarshal([]byte(runCommand(t, cluster, "doc", "changes", "team-7", "--json", "--token", tenantToken)), &page))
	require.Equal(t, "team-7/a", page.Changes[0].ID)
	for _, refused := range [][2]string{{"", tenantToken}, {"team-", tenantToken}, {"team-70", tenantToken}, {"team-7", documentToken}} {
		for command, path := range map[string]string{"list": "/v1/docs", "changes": "/v1/changes"} {
			_, err := cluster.RunCommand(newContext(t), "doc", command, refused[0], "--token", refused[1])
			require.ErrorContains(t, err, protocol.CodePermissionDenied)
			request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, cluster.Nodes()[0].ClientURL+path+"?prefix="+refused[0], nil)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+refused[1])
			response, err := http.DefaultClient.Do(request)
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
			require.Equal(t, http.StatusForbidden, response.StatusCode)
		}
	}
}

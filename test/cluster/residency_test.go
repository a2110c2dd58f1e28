package cluster_test

import (
	"bytes"
	"crypto/rand"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/yjs"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/security/auth"
)

// regions is a cluster with four European sites and three North American ones.
type regions struct {
	*launcher.Cluster
	t               *testing.T
	europe, america []*launcher.Node
	// secret is in every document with a residency. It is random, so compression keeps it whole.
	secret string
}

func startRegions(t *testing.T, config launcher.Config) *regions {
	t.Parallel()
	config.Map, config.RegionLabels = launchertest.SelectSites(t, 7), launcher.LabelsInFile
	r := &regions{Cluster: launchertest.Start(t, config), t: t, secret: rand.Text()}
	for _, node := range r.Nodes() {
		if config.Map.Sites[node.SiteIndex].Region == "europe" {
			r.europe = append(r.europe, node)
		} else {
			r.america = append(r.america, node)
		}
	}
	require.Len(t, r.america, 3)
	return r
}

func (r *regions) hasSecret(node *launcher.Node) (isFound bool) {
	_ = filepath.WalkDir(filepath.Dir(node.DataDirectory), func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // The store deletes files meanwhile.
		isFound = isFound || bytes.Contains(data, []byte(r.secret))
		return nil
	})
	return isFound
}

// requireSecretInEurope searches the data directories and the logs.
func (r *regions) requireSecretInEurope() {
	r.t.Helper()
	require.True(r.t, slices.ContainsFunc(r.europe, r.hasSecret), "the search finds nothing")
	for _, node := range r.america {
		require.False(r.t, r.hasSecret(node), node.Name)
	}
}

type residentLocation struct {
	Owner, Residency string
	Replicas         []struct{ Site string }
}

func (r *regions) locateDocument(id string) (found residentLocation) {
	retryRequest(r.t, http.MethodGet, r.america[0].ClientURL+"/v1/docs/"+id+"/location", "", &found)
	return found
}

// findRoomHost returns the one node that has a Yjs room, and requires that it has the label.
func (r *regions) findRoomHost(excluded ...*launcher.Node) *launcher.Node {
	r.t.Helper()
	running := slices.DeleteFunc(slices.Concat(r.america, r.europe), func(node *launcher.Node) bool { return slices.Contains(excluded, node) })
	require.NoError(r.t, waitForMetric("bivane_yjs_documents", running, func(sum int) bool { return sum == 1 }))
	found := running[slices.IndexFunc(running, func(node *launcher.Node) (hasRoom bool) {
		require.NoError(r.t, waitForMetric("bivane_yjs_documents", []*launcher.Node{node}, func(sum int) bool {
			hasRoom = sum > 0
			return true
		}))
		return hasRoom
	})]
	require.True(r.t, slices.Contains(r.europe, found), "node %s has the room", found.Name)
	return found
}

func TestResidentContentReachesNoOtherDisk(t *testing.T) {
	archiveDirectory := t.TempDir()
	r := startRegions(t, launcher.Config{ArchiveURL: "file://" + archiveDirectory, ArchiveInterval: time.Second})
	entryURL := r.america[0].ClientURL
	documentsURL, update := entryURL+"/v1/docs", string(yjstest.EncodeInsertion(1, 0, r.secret))
	runDoc := func(arguments ...string) string {
		return requireSuccess(t, "", append([]string{"doc", "--url", entryURL}, arguments...)...)
	}
	var generated struct{ ID string }
	retryRequest(t, http.MethodPost, documentsURL+"?residency=europe", "", &generated)
	retryRequest(t, http.MethodPut, documentsURL+"/put?residency=europe", "", nil)
	retryRequest(t, http.MethodPost, documentsURL+"/posted/edits?residency=europe", r.secret, nil)
	retryRequest(t, http.MethodPost, documentsURL+"/large/edits?residency=europe", r.secret+strings.Repeat("x", 3<<20), nil)
	retryRequest(t, http.MethodPatch, entryURL+"/yjs/patched?residency=europe", update, nil)
	retryRequest(t, http.MethodPut, documentsURL+"/copied?copy_from=posted", "", nil)
	retryRequest(t, http.MethodPut, documentsURL+"/posted/snapshot?seq=1", r.secret+r.secret, nil)
	retryRequest(t, http.MethodPut, documentsURL+"/version?copy_from=posted&at_seq=1", "", nil)
	require.Equal(t, r.secret, readText(t, documentsURL+"/version"))
	runDoc("create", "created", "--residency=europe")
	runDoc("append", "appended", r.secret, "--residency=europe")
	retryRequest(t, http.MethodPost, documentsURL+"/plain/edits", "public", nil)
	runDoc("create", "labelled-copy", "--copy-from=plain", "--residency=europe")
	ids := []string{generated.ID, "put", "posted", "large", "copied", "version", "created", "appended", "labelled-copy"}
	for _, id := range ids {
		// A session would otherwise take the document to this site at once.
		runDoc("append", id, r.secret)
	}
	require.Contains(t, runDoc("locate", "put"), "residency: europe")

	for _, path := range []string{"/put?residency=north-america", "/plain?residency=europe", "/other?copy_from=put&residency=north-america"} {
		requireProblem(t, http.StatusForbidden, "residency_conflict", http.MethodPut, documentsURL+path)
	}
	requireProblem(t, http.StatusUnprocessableEntity, "residency_unsatisfiable", http.MethodPost, documentsURL+"/other/edits?residency=mars")
	for _, label := range []string{"", "Europe", "a/b", strings.Repeat("a", 64)} {
		requireProblem(t, http.StatusBadRequest, "invalid_request", http.MethodPut, documentsURL+"/other?residency="+label)
	}
	requireProblem(t, http.StatusBadRequest, "invalid_request", http.MethodGet, documentsURL+"/put?residency=europe")
	requireProblem(t, http.StatusNotFound, "not_found", http.MethodGet, documentsURL+"/other")
	requireProblem(t, http.StatusConflict, "move_refused", http.MethodPost, documentsURL+"/put/move?site="+r.america[0].Site)

	owner := r.europe[slices.IndexFunc(r.europe, func(node *launcher.Node) bool { return node.Site == r.locateDocument("put").Owner })]
	_, err := r.RunCommand(t.Context(), "site", "drain", owner.Site)
	require.NoError(t, err)
	backupPath := filepath.Join(t.TempDir(), "backup")
	requireSuccess(t, "", "backup", backupPath, "--admin-url", r.america[1].AdminURL, "--token", r.Token())
	_, err = r.RunCommand(t.Context(), "restore", backupPath, "--document=posted", "--add-prefix=restored-")
	require.NoError(t, err)
	for _, id := range append(ids, "patched", "restored-posted") {
		require.Equal(t, "europe", r.locateDocument(id).Residency, id)
	}
	r.requireSecretInEurope()
	waitUntil(t, func(c *assert.CollectT) {
		archived, _ := filepath.Glob(filepath.Join(archiveDirectory, "*", "*!"))
		if assert.Len(c, archived, 1) {
			assert.Equal(c, "plain!", filepath.Base(archived[0]))
		}
	})

	holder := r.europe[slices.IndexFunc(r.europe, func(node *launcher.Node) bool { return node != owner })]
	require.NoError(t, holder.Kill())
	requireRefusal(t, `labels lacks "europe"`, "", append(holder.Argv()[1:], "--labels=asia", "--residency-archive-urls=")...)
}

func TestTokenClaimLabelsEveryNewDocument(t *testing.T) {
	r := startRegions(t, launcher.Config{RequiresTokens: true})
	signToken := func(residency *string) string {
		claims := auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Write}, Residency: residency}
		claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(time.Hour))
		token, err := auth.SignToken(r.TokenKey(), &claims)
		require.NoError(t, err)
		return token
	}
	entryURL, european := r.america[0].ClientURL, signToken(new("europe"))
	buildCommand := func(token string, arguments ...string) []string {
		return append([]string{"doc", "--url", entryURL, "--token", token}, arguments...)
	}
	requireSuccess(t, "", buildCommand(european, "append", "native", r.secret)...)
	socket, _, err := websocket.Dial(t.Context(), entryURL+"/yjs/socket?token="+european, nil)
	require.NoError(t, err)
	writeBeforeSync(t, socket, yjs.StateVector{}, yjstest.EncodeInsertion(1, 0, r.secret))
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	for _, id := range []string{"native", "socket"} {
		require.Contains(t, requireSuccess(t, "", buildCommand(european, "locate", id)...), "residency: europe")
	}
	requireRefusal(t, "residency_conflict", "", buildCommand(european, "create", "other", "--residency=north-america")...)
	requireRefusal(t, "residency_conflict", "", buildCommand(signToken(new("north-america")), "append", "native", "a")...)
	socket, _, err = websocket.Dial(t.Context(), entryURL+"/yjs/socket?token="+signToken(new("north-america")), nil)
	require.NoError(t, err)
	_, _, err = socket.Read(t.Context())
	require.Equal(t, websocket.StatusCode(4403), websocket.CloseStatus(err))
	r.requireSecretInEurope()
}

func TestQueuedUpdateOfAResidentDocumentSurvivesItsGatewayElsewhere(t *testing.T) {
	r := startRegions(t, launcher.Config{})
	retryRequest(t, http.MethodPatch, r.europe[0].ClientURL+"/yjs/notes?residency=europe", string(yjstest.EncodeInsertion(1, 0, "old")), nil)
	gateway, sockets := r.america[0], []*websocket.Conn{}
	for range 2 {
		sockets = append(sockets, dialNotes(t, gateway))
	}
	// Without a quorum, only a queue can keep the updates.
	var paused []*launcher.Node
	roomHost := r.findRoomHost()
	for _, replica := range r.locateDocument("notes").Replicas {
		if replica.Site != roomHost.Site && len(paused) < 2 {
			paused = append(paused, r.europe[slices.IndexFunc(r.europe, func(node *launcher.Node) bool { return node.Site == replica.Site })])
		}
	}
	for _, node := range paused {
		require.NoError(t, node.Pause())
	}
	for index, socket := range sockets {
		text := fmt.Sprint(r.secret, strings.Repeat("x", index*6<<20))
		writeBeforeSync(t, socket, yjs.StateVector{1: 3}, yjstest.EncodeInsertion(2+index, 0, text))
		socket.SetReadLimit(-1)
		require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	}
	running := slices.DeleteFunc(slices.Clone(r.europe), func(node *launcher.Node) bool { return slices.Contains(paused, node) })
	require.NoError(t, waitForMetric("bivane_yjs_queued_connections", running, func(sum int) bool { return sum >= len(sockets) }))
	require.NoError(t, gateway.Kill())
	for _, node := range paused {
		require.NoError(t, node.Resume())
	}
	waitUntil(t, func(c *assert.CollectT) {
		content := requireSuccess(t, "", "doc", "read", "notes", "--raw", "--url", running[0].ClientURL)
		assert.GreaterOrEqual(c, strings.Count(content, r.secret), len(sockets))
		assert.Greater(c, len(content), 6<<20)
	})
	r.requireSecretInEurope()
}

func TestProxiedClientLeavesARoomHostThatFailsOrIsRevoked(t *testing.T) {
	r := startRegions(t, launcher.Config{})
	retryRequest(t, http.MethodPatch, r.europe[0].ClientURL+"/yjs/notes?residency=europe", string(yjstest.EncodeInsertion(1, 0, r.secret)), nil)
	connectClient := func(gateway *launcher.Node) (socket *websocket.Conn) {
		waitUntil(t, func(c *assert.CollectT) {
			var err error
			socket, _, err = websocket.Dial(t.Context(), gateway.ClientURL+"/yjs/notes", nil)
			require.NoError(c, err)
			writeBeforeSync(t, socket, yjs.StateVector{}, new(yjs.Update).Encode())
			for data := []byte(nil); !bytes.Contains(data, []byte(r.secret)); require.NoError(c, err) {
				_, data, err = socket.Read(t.Context())
			}
		})
		return socket
	}
	expectClose := func(socket *websocket.Conn) {
		var err error
		for err == nil {
			_, _, err = socket.Read(t.Context())
		}
		require.Equal(t, websocket.StatusTryAgainLater, websocket.CloseStatus(err), err)
	}
	socket, paused := connectClient(r.america[0]), r.findRoomHost()
	require.NoError(t, paused.Pause())
	expectClose(socket)
	socket = connectClient(r.america[0])
	roomHost := r.findRoomHost(paused)
	require.NoError(t, paused.Resume())

	// The room's node ends the tunnel although the revoked node is not running, as it would for one that ignores its revocation.
	require.NoError(t, r.america[0].Pause())
	requireSuccess(t, "", "cert", "revoke", r.america[0].Name, "--admin-url", roomHost.AdminURL, "--token", r.Token())
	require.NoError(t, waitForMetric("bivane_gateway_connections", []*launcher.Node{roomHost}, func(sum int) bool { return sum == 0 }))
	require.NoError(t, r.america[0].Resume())
	_ = socket.CloseNow()

	socket = connectClient(r.america[1])
	require.NoError(t, socket.Close(websocket.StatusNormalClosure, ""))
	require.NoError(t, waitForMetric("bivane_yjs_proxied_connections", r.america[1:], func(sum int) bool { return sum == 0 }))
	r.requireSecretInEurope()
}

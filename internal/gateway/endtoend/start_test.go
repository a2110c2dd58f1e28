package endtoend

import (
	"errors"
	"net"
	"net/http"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/auth/authtest"
)

func TestStartingNodeWithSlowClockAcceptsNoExpiredToken(t *testing.T) {
	// The node gets its key after the fault, which needs an admin port without tokens.
	environment, issuer := []string{"BIVANE_TOKEN_KEY_FILES="}, authtest.NewIssuer(t)
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 5), Environment: environment})
	node, slowNames := cluster.Nodes()[0], []string{cluster.Nodes()[0].Name, cluster.Nodes()[1].Name}
	require.NoError(t, cluster.AddFault(t.Context(), "clock", emulation.Fault{Nodes: slowNames, ClockOffset: -time.Hour}))
	// The first link is that to the other node with a slow clock.
	var otherSites []string
	for _, other := range cluster.Nodes()[2:] {
		otherSites = append(otherSites, other.Site)
	}
	require.NoError(t, cluster.AddFault(t.Context(), "distance",
		emulation.Fault{Nodes: []string{node.Name}, PeerSites: otherSites, LinkDelay: 60 * time.Millisecond}))
	environment[0] += issuer.PublicKeyFile
	require.NoError(t, errors.Join(node.Kill(), node.Start()))

	client := admin.Client{URL: node.ClientURL, Token: issuer.IssueToken("notes", -10*time.Minute, auth.Write), HTTP: http.DefaultClient}
	for deadline := time.Now().Add(testTimeout); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		err := client.Call(t.Context(), http.MethodPost, "/v1/docs/notes/edits", nil, nil)
		require.Error(t, err, "the node has accepted an expired token")
		if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal && refusal.Status == http.StatusUnauthorized {
			return
		}
	}
	t.Fatal("the node has not reported the token as expired")
}

func TestClientAndPeerPortsAreClosedWhileTheStoreOpens(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3)})
	node := cluster.Nodes()[0]
	require.NoError(t, cluster.AddFault(t.Context(), "disk", emulation.Fault{Nodes: []string{node.Name}, SyncDelay: testTimeout}))
	require.NoError(t, errors.Join(node.Kill(), node.Start()))
	require.Eventually(t, func() bool {
		err := node.Admin().Call(t.Context(), http.MethodGet, admin.PathReady, nil, nil)
		return err != nil && strings.Contains(err.Error(), "the node is starting")
	}, testTimeout, 20*time.Millisecond)
	for _, address := range []string{strings.TrimPrefix(node.ClientURL, "http://"), node.PeerAddress()} {
		_, err := net.Dial("tcp", address)
		require.ErrorIs(t, err, syscall.ECONNREFUSED, address)
	}
}

// restartBesideOneSite restarts a node with a token key where it reaches only one other site. clockOffsets are those of both nodes.
func restartBesideOneSite(t *testing.T, clockOffsets [2]time.Duration) (*launcher.Node, *authtest.Issuer) {
	t.Parallel()
	environment, issuer := []string{"BIVANE_TOKEN_KEY_FILES="}, authtest.NewIssuer(t)
	cluster := launchertest.Start(t, launcher.Config{Map: launchertest.SelectSites(t, 3), Environment: environment})
	nodes := cluster.Nodes()
	for index, offset := range clockOffsets {
		require.NoError(t, cluster.AddFault(t.Context(), nodes[index].Name, emulation.Fault{Nodes: []string{nodes[index].Name}, ClockOffset: offset}))
	}
	environment[0] += issuer.PublicKeyFile
	require.NoError(t, errors.Join(nodes[2].Kill(), nodes[0].Kill(), nodes[0].Start()))
	return nodes[0], issuer
}

func newAdminClient(node *launcher.Node, issuer *authtest.Issuer, tokenLifetime time.Duration) admin.Client {
	token := issuer.SignClaims(auth.Claims{Prefix: new(""), Permissions: []auth.Permission{auth.Admin}}, tokenLifetime)
	return admin.Client{URL: node.AdminURL, Token: token, HTTP: http.DefaultClient}
}

// callUntilStatus repeats a GET until its status is one of finalStatuses, and returns that. Any success counts as 200.
func callUntilStatus(t *testing.T, client admin.Client, path string, finalStatuses ...int) (status int) {
	require.EventuallyWithT(t, func(c *assert.CollectT) {
		err := client.Call(t.Context(), http.MethodGet, path, nil, nil)
		if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal {
			status = refusal.Status
		} else if err == nil {
			status = http.StatusOK
		}
		assert.Contains(c, finalStatuses, status, "%v", err)
	}, testTimeout, 20*time.Millisecond)
	return status
}

// journal/bugs/slow-clock-at-start.md
func TestStartingNodeThatReachesOnlyASlowClockAcceptsNoExpiredToken(t *testing.T) {
	node, issuer := restartBesideOneSite(t, [2]time.Duration{-time.Hour, -time.Hour})
	client := newAdminClient(node, issuer, -10*time.Minute)
	var symptom error
	if callUntilStatus(t, client, admin.PathStatus, http.StatusOK, http.StatusUnauthorized) == http.StatusOK {
		symptom = errors.New("the node has accepted a token that expired 10 minutes ago")
	}
	knownbug.ExpectFailure(t, symptom)
}

// journal/bugs/slow-clock-at-start.md
func TestStartingNodeThatReachesOnlyAWrongClockServesAValidToken(t *testing.T) {
	node, issuer := restartBesideOneSite(t, [2]time.Duration{0, time.Minute})
	// The admin port answers after the node's wait for a comparison has ended.
	client := newAdminClient(node, issuer, time.Hour)
	callUntilStatus(t, client, admin.PathStatus, http.StatusOK)
	client.URL, client.Token = node.ClientURL, issuer.IssueToken("notes", time.Hour, auth.Write)
	symptom := client.Call(t.Context(), http.MethodPost, "/v1/docs/notes/edits", nil, nil)
	knownbug.ExpectFailure(t, symptom)
	require.ErrorContains(t, symptom, "clock")
}

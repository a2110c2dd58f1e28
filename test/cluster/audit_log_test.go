package cluster_test

import (
	"crypto/tls"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// TestRevivalIsSignedByTheOperator covers the action revive.
func TestEachAdministrativeActionIsLoggedWithItsSubject(t *testing.T) {
	f := provisionFleet(t, 10)
	expectLine := func(action, target, suffix string) {
		t.Helper()
		waitUntil(t, func(c *assert.CollectT) {
			assert.Regexp(c, `msg="administrative action" node=node-0 action=`+action+` subject=olga target=`+target+`.*`+suffix, f.nodes[0].readOutput())
		})
	}
	expectLine("init", `""`, "")

	clientURL := "https://" + f.getAddress(0, clientPort)
	runDoc := func(arguments ...string) {
		requireSuccess(t, f.directory, append([]string{"doc", "--url", clientURL, "--ca-file=certs/ca.crt", "--token", f.token}, arguments...)...)
	}
	runHTTP := func(tlsConfig *tls.Config, method, path, body string) {
		request, err := http.NewRequestWithContext(t.Context(), method, clientURL+path, strings.NewReader(body))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+f.token)
		response, err := (&http.Transport{TLSClientConfig: tlsConfig, DisableKeepAlives: true}).RoundTrip(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
	}
	runDoc("append", "native", "a")
	f.runCommand("backup", "backup.bin")
	expectLine("backup", "native", "address=127.0.0.1")
	f.runCommand("restore", "backup.bin", "--document=native", "--add-prefix=copy-")
	waitUntil(t, func(c *assert.CollectT) {
		var logs string
		for _, node := range f.nodes {
			logs += node.readOutput()
		}
		assert.Contains(c, logs, "action=restore subject=olga target=copy-native")
	})
	f.runCommand("salvage")
	expectLine("salvage", "", "")

	runDoc("move", "native", "site-0")
	runDoc("delete", "native")
	runDoc("revoke", "native", "--prefix=team/")
	tlsConfig := f.trustAuthorities("certs/ca.crt")
	runHTTP(tlsConfig, http.MethodPost, "/v1/docs/http/move?site=site-0", "")
	runHTTP(tlsConfig, http.MethodDelete, "/v1/docs/http", "")
	runHTTP(tlsConfig, http.MethodPost, "/v1/revocations", `{"subject": "http", "prefix": "team/"}`)
	for _, target := range []string{"native", "http"} {
		expectLine("move", target, "")
		expectLine("delete", target, "")
		expectLine("revoke-tokens", target, "prefix=team/")
	}

	f.nodes[7].stop(os.Kill)
	for _, command := range []struct{ arguments, action, target string }{
		{"node remove --lost node-7", "remove-lost", "node/node-7"},
		{"node drain node-9", "drain", "node/node-9"},
		{"node drain --cancel node-9", "cancel-drain", "node/node-9"},
		{"node remove node-9", "remove-drained", "node/node-9"},
		{"upgrade finalize", "finalize", ""},
		{"cert endorse", "endorse", ""},
		{"cert revoke node-5", "revoke-certificates", "node/node-5"},
		{"node remove --lost --force node-5", "remove-forced", "node/node-5"},
	} {
		f.runCommand(strings.Fields(command.arguments)...)
		expectLine(command.action, command.target, "address=127.0.0.1.* outcome=done")
	}
	requireRefusal(t, "site-77", f.directory, f.buildCommand(0, "site", "drain", "site-77")...)
	expectLine("drain", "site/site-77", `outcome=".*site-77`)
}

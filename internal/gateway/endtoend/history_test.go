package endtoend

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"testing"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/yjs/yjstest"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/harness/launcher/launchertest"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/auth"
)

func TestVersionsAndCopiesRequireTheirPermissions(t *testing.T) {
	cluster := launchertest.Start(t, launcher.Config{
		Map: launchertest.SelectSites(t, 3), Placement: "static", RequiresTokens: true, ArchiveURL: "file://" + t.TempDir(),
	})
	url := cluster.Nodes()[0].ClientURL
	signToken := func(prefix string, permissions ...auth.Permission) string {
		claims := auth.Claims{Prefix: &prefix, Permissions: permissions}
		claims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(time.Hour))
		token, err := auth.SignToken(cluster.TokenKey(), &claims)
		require.NoError(t, err)
		return token
	}
	getStatus := func(token, method, path string) int {
		err := admin.Client{URL: url, Token: token, HTTP: http.DefaultClient}.Call(t.Context(), method, "/v1/docs/"+path, nil, nil)
		if refusal, isRefusal := errors.AsType[*admin.Error](err); isRefusal {
			return refusal.Status
		}
		require.NoError(t, err)
		return http.StatusOK
	}
	writer, historian := signToken("a-", auth.Write, auth.Snapshot), signToken("a-", auth.History)
	both, foreign := signToken("a-", auth.Write, auth.History), signToken("b-", auth.Admin)
	require.Equal(t, http.StatusOK, getStatus(writer, http.MethodPost, "a-notes/edits"))

	for _, request := range []struct {
		method, path, allowedToken string
		deniedTokens               []string
	}{
		{http.MethodGet, "a-notes/versions", historian, []string{writer, foreign}},
		{http.MethodGet, "a-notes?at_seq=1", historian, []string{writer, foreign}},
		{http.MethodGet, "a-notes?at_time=2999-01-01T00:00:00Z", historian, []string{writer, foreign}},
		{http.MethodPut, "a-present?copy_from=a-notes", writer, []string{historian, foreign}},
		{http.MethodPut, "a-earlier?copy_from=a-notes&at_seq=1", both, []string{writer, historian, foreign}},
		{http.MethodPut, "b-copy?copy_from=a-notes", signToken("", auth.Write), []string{both, foreign}},
	} {
		for _, token := range request.deniedTokens {
			require.Equal(t, http.StatusForbidden, getStatus(token, request.method, request.path), request.path)
		}
		require.Equal(t, http.StatusOK, getStatus(request.allowedToken, request.method, request.path), request.path)
	}

	// A copy must not give the subdocuments of its source to a token for the root alone.
	operator := signToken("", auth.Admin)
	const documentKind, objectTag = byte(9), byte(118)
	for _, id := range []string{"root", "root/page"} {
		update := yjstest.Encode(1, 1, 1, 0, documentKind, 1, "pages", "page", objectTag, 0, 0)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPatch, url+"/yjs/"+id, bytes.NewReader(update))
		require.NoError(t, err)
		request.Header.Set("Authorization", "Bearer "+operator)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusOK, response.StatusCode)
	}
	rootClaims := auth.Claims{Document: new("root"), Permissions: []auth.Permission{auth.Read}}
	rootClaims.ExpiresAt = jwt.NewNumericDate(time.Now().Add(time.Hour))
	rootReader, err := auth.SignToken(cluster.TokenKey(), &rootClaims)
	require.NoError(t, err)

	// The library takes one token for the source and one for the target.
	var sourceToken, targetToken string
	c, err := client.New(client.Config{URLs: []string{url}, Token: func(_ context.Context, documentID string) (string, error) {
		if documentID == "a-notes" || documentID == "root" {
			return sourceToken, nil
		}
		return targetToken, nil
	}})
	require.NoError(t, err)
	defer c.Close()
	requireCode := func(expected string, err error) {
		t.Helper()
		failure, _ := errors.AsType[*protocol.Error](err)
		require.Equal(t, expected, failure.GetCode(), "%v", err)
	}
	for _, step := range []struct{ sourceToken, expectedCode string }{
		{writer, protocol.CodePermissionDenied}, {foreign, protocol.CodePermissionDenied}, {historian, ""},
	} {
		sourceToken, targetToken = step.sourceToken, foreign
		_, _, err = c.ListVersions(newContext(t), "a-notes", client.VersionOptions{})
		requireCode(step.expectedCode, err)
		_, err = c.ReadVersion(newContext(t), "a-notes", 1)
		requireCode(step.expectedCode, err)
		_, err = c.Copy(newContext(t), "a-notes", "b-earlier", client.CopyOptions{AtSeq: new(uint64(1))})
		requireCode(step.expectedCode, err)
	}
	for _, step := range []struct{ sourceToken, expectedCode string }{{rootReader, protocol.CodePermissionDenied}, {signToken("root", auth.Read), ""}} {
		sourceToken = step.sourceToken
		_, err = c.Copy(newContext(t), "root", "b-root", client.CopyOptions{})
		requireCode(step.expectedCode, err)
		require.Equal(t, step.expectedCode == "", getStatus(operator, http.MethodGet, "b-root%2Fpage") == http.StatusOK)
	}
}

package yjs_test

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway"
)

func TestSnapshotWithAReplacementNeedsItsDependencies(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(storedEdit)
	const path = "/v1/docs/notes/snapshot?seq=1"
	replacement := laterChanges["replacement"]
	answer := f.sendRequest(http.MethodPut, path, mergeUpdates(storedEdit, replacement), http.StatusConflict)
	require.Contains(t, answer, "missing_yjs_dependency")
	require.Equal(t, storedEdit, f.mergeStored())

	f.sendRequest(http.MethodPut, path, mergeUpdates(storedEdit, offlineEdit, replacement), http.StatusOK)
	require.Equal(t, compactUpdates([][]byte{storedEdit, offlineEdit, replacement}), f.mergeStored())
}

package node

import (
	"net/http"
	"net/http/httptest"
	"runtime"
	"runtime/debug"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/nonblocking"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/node/eventloop"
)

func TestUnreservedMemoryOverloadsANodeUntilItIsFree(t *testing.T) {
	n := &node{loop: eventloop.New(nonblocking.NewAlarm), secrets: &secrets{}}
	budget := startMemoryBudget(n.loop.Admission(), 64<<20)
	waitForAdmission := func(expected bool) {
		require.Eventually(t, func() bool {
			budget.collectIfShort()
			_, isAdmitted := n.loop.Admission().Admit(admission.Read, 0)
			return isAdmitted == expected
		}, time.Minute, time.Millisecond)
	}
	getStatus := func(path string) int {
		response := httptest.NewRecorder()
		n.serveReadiness(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
		return response.Code
	}
	require.Equal(t, http.StatusOK, getStatus(admin.PathReady))
	require.EqualValues(t, 64<<20*limitPercent/100, debug.SetMemoryLimit(-1))

	documents := make([]byte, 80<<20)
	runtime.GC()
	waitForAdmission(false)
	require.Equal(t, http.StatusServiceUnavailable, getStatus(admin.PathReady))
	require.Equal(t, http.StatusOK, getStatus(admin.PathRouting))
	require.Equal(t, http.StatusBadRequest, getStatus(admin.PathReady+"?exclude=overloaded"))
	require.Greater(t, debug.SetMemoryLimit(-1), int64(100<<20), "the collector's headroom")
	runtime.KeepAlive(documents)

	waitForAdmission(true)
}

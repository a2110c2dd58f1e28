package yjs_test

import (
	"net/http"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
)

func TestImportThatIsSupersededDuringItsCheckDoesNotSucceed(t *testing.T) {
	f := startFixture(t, gateway.Config{})
	f.postEdits(encodeInsertion(1, 0, "a"))
	f.service.SetInterceptor(func(_ string, request *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		if request.GetAppend().GetSnapshotGuard() == nil {
			done(execute())
		} else {
			done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_EXPECTED_SEQ_MISMATCH, "injected"))
		}
	})
	f.sendRequest(http.MethodPut, "/v1/docs/notes/snapshot?seq=1&snapshot_index=0", encodeInsertion(1, 0, "ab"), http.StatusServiceUnavailable)
}

package gateway_test

import (
	"fmt"
	"sync/atomic"
	"testing"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/harness/knownbug"
)

func TestRepeatedPutReportsTheCreationOfItsLostAttempt(t *testing.T) {
	f := startGateway(t, gateway.Config{})
	var hasLostResponse atomic.Bool
	f.service.SetInterceptor(func(_ string, _ *wire.Request, execute func() *wire.Response, done func(*wire.Response)) {
		response := execute()
		if !hasLostResponse.Swap(true) {
			response = wire.NewFailure(wire.ErrorCode_ERROR_CODE_UNAVAILABLE, "injected")
		}
		done(response)
	})
	// A fix needs a parameter that identifies both requests as attempts of one call.
	const request = "PUT /v1/docs/new"
	f.requireOutcome("503 unavailable", request, "")
	var symptom error
	if outcome, _ := f.sendRaw(request, ""); outcome == "200 " {
		symptom = fmt.Errorf("no attempt of %q has reported the creation", request)
	}
	knownbug.ExpectFailure(t, symptom)
}

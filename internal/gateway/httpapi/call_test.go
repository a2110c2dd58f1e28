package httpapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway/capacity"
	"github.com/bivane/fabric/internal/host"
	"github.com/bivane/fabric/internal/host/admission"
	"github.com/bivane/fabric/internal/host/timeouts"
	"github.com/bivane/fabric/internal/serving/service"
)

type blockedService struct{ service.Service }

func (blockedService) Submit(string, *wire.Request, func(*wire.Response)) {}

func newBlockedController() *admission.Controller {
	startedAt := time.Now()
	controller := admission.New(admission.Config{
		Clock: host.NewClock(time.Time{}), Wake: func() {}, Now: func() time.Duration { return time.Since(startedAt) },
	})
	controller.Post(admission.Control, func() {})
	return controller
}

func TestRequestFailsAtItsTimeoutDuringAnExcusedStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		controller := newBlockedController()
		time.AfterFunc(timeouts.GatewayDeadline-time.Millisecond, controller.ExcuseStall)
		handler := &Handler{config: Config{Service: blockedService{}, Gate: capacity.NewGate(controller)}}
		c := &call{Handler: handler, isAbandoned: func() bool { return false }, receivedAt: startedAt}

		_, failure := c.submitRequest(&wire.Request{})
		require.Equal(t, protocol.CodeUnavailable, failure.Code)
		require.Equal(t, timeouts.GatewayDeadline, time.Since(startedAt))
		require.Less(t, timeouts.GatewayDeadline, service.RequestTimeout)
	})
}

func TestResumedNodeDoesNotReportItsPauseAsABlockedLoop(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newBlockedController()
		c := &call{Handler: &Handler{config: Config{Gate: capacity.NewGate(controller)}}}
		time.Sleep(2 * blockedLoopTimeout)
		require.Equal(t, protocol.CodeUnavailable, c.checkEventLoop().GetCode())

		time.AfterFunc(time.Millisecond, controller.ExcuseStall)
		require.Nil(t, c.checkEventLoop())
	})
}

func TestTimeoutAfterALongPauseNamesThePauseAsAPossibleCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newBlockedController()
		handler := &Handler{config: Config{Service: blockedService{}, Gate: capacity.NewGate(controller)}}
		c := &call{Handler: handler, isAbandoned: func() bool { return false }, receivedAt: time.Now()}
		time.AfterFunc(timeouts.GatewayDeadline, controller.ExcuseStall)

		_, failure := c.submitRequest(&wire.Request{})
		require.ErrorContains(t, failure, "or the process was not running")
	})
}

func TestRequestThatIsAbandonedWhileAStallIsConfirmedDoesNotStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newBlockedController()
		time.Sleep(2 * blockedLoopTimeout)
		time.AfterFunc(time.Millisecond, controller.ExcuseStall)
		closedAt := time.Now().Add(time.Millisecond)
		handler := &Handler{config: Config{Service: blockedService{}, Gate: capacity.NewGate(controller)}}
		c := &call{Handler: handler, isAbandoned: func() bool { return time.Now().After(closedAt) }}

		_, failure := c.submitRequest(&wire.Request{})
		require.Contains(t, failure.GetMessage(), "the client closed the connection")
	})
}

func TestNewConnectionProceedsWithinTheTimeoutDuringAnExcusedStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := newBlockedController()
		for delay := time.Duration(0); delay < 2*service.RequestTimeout; delay += 50 * time.Millisecond {
			time.AfterFunc(delay, controller.ExcuseStall)
		}
		require.Less(t, capacity.NewGate(controller).AdmitHandshake(0).Wait, service.RequestTimeout)
	})
}

func TestWaitOfANewConnectionCountsTowardTheTimeoutDuringAnExcusedStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, controller := time.Now(), newBlockedController()
		for delay := time.Duration(0); delay < 2*service.RequestTimeout; delay += 50 * time.Millisecond {
			time.AfterFunc(delay, controller.ExcuseStall)
		}
		handler := &Handler{config: Config{Service: blockedService{}, Gate: capacity.NewGate(controller)}}
		handler.config.Gate.AdmitHandshake(0)
		_, failure := (&call{Handler: handler, isAbandoned: func() bool { return false }, receivedAt: startedAt}).submitRequest(&wire.Request{})
		require.Equal(t, protocol.CodeUnavailable, failure.Code)
		require.Less(t, time.Since(startedAt), service.RequestTimeout)
	})
}

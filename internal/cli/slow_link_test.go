package cli_test

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/gateway"
	"github.com/bivane/fabric/internal/gateway/gatewaytest"
	"github.com/bivane/fabric/internal/serving/service/servicetest"
)

// throttleGateway puts a link of about 1 Mbit/s between the commands and the gateway.
func throttleGateway(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	target := strings.TrimPrefix(os.Getenv("BIVANE_URL"), "http://")
	t.Setenv("BIVANE_URL", "http://"+listener.Addr().String())
	copySlowly := func(destination, source net.Conn) {
		defer destination.Close()
		buffer := make([]byte, 1000)
		for count, err := source.Read(buffer); err == nil; count, err = source.Read(buffer) {
			time.Sleep(8 * time.Millisecond)
			_, _ = destination.Write(buffer[:count]) // The other direction then closes source.
		}
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			if dialed, err := net.Dial("tcp", target); err == nil {
				go copySlowly(dialed, accepted)
				go copySlowly(accepted, dialed)
			}
		}
	}()
}

func TestTimeoutDoesNotCutTransferThatMakesProgress(t *testing.T) {
	startGateway(t, nil)
	throttleGateway(t)
	content := strings.Repeat("x", 250_000)
	captureOutput(t, content, "doc", "append", "notes", "--timeout=1s")
	captureOutput(t, content, "doc", "snapshot", "notes", "--seq=1", "--timeout=1s")
	require.Equal(t, content, captureOutput(t, "", "doc", "read", "notes", "--raw", "--timeout=1s"))
}

func TestTimeoutEndsRepeatedTransfersThatAreRefused(t *testing.T) {
	service := servicetest.New(t)
	service.SetInterceptor(func(_ string, _ *wire.Request, _ func() *wire.Response, done func(*wire.Response)) {
		done(wire.NewFailure(wire.ErrorCode_ERROR_CODE_OVERLOADED, "injected"))
	})
	t.Setenv("BIVANE_URL", gatewaytest.Start(t, gateway.Config{Service: service}).URL)
	requireCommandError(t, "no result within --timeout", strings.Repeat("x", 1<<20), "doc", "append", "notes", "--timeout=100ms")
}

package simulation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/format/wire"
	"github.com/bivane/fabric/internal/harness/knownbug"
	"github.com/bivane/fabric/internal/harness/simulation/testbed"
	"github.com/bivane/fabric/internal/harness/simulation/world"
)

func TestLargeEditOnAVerySlowUplinkDoesNotIsolateItsSite(t *testing.T) {
	s := newScript(t)
	s.writeAt("X")
	s.runFor(time.Second)
	s.getNode("X").Uplink = &world.Uplink{BytesPerSecond: 32 << 10}
	var response *wire.Response
	testbed.ConnectTo(s.getNode("X")).Submit(s.id, newLargeAppend(100<<10), func(answer *wire.Response) { response = answer })
	require.True(t, s.RunUntil(time.Minute, func() bool { return response != nil }))
	var symptom error
	if failure := response.Error; failure != nil {
		require.Equal(t, wire.ErrorCode_ERROR_CODE_SITE_ISOLATED, failure.Code)
		symptom = fmt.Errorf("an edit of 100 KiB has failed at 32 KiB/s: %s", failure.Message)
	}
	knownbug.ExpectFailure(t, symptom)
}

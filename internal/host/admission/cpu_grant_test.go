package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestGrantsPrecedeTheEventsOfTheirClassAndFillTurns(t *testing.T) {
	loop, order := newTestLoop(), ""
	loop.Post(admission.Read, func() { order += "read " })
	loop.now += time.Millisecond
	for _, name := range []string{"first ", "second ", "third "} {
		loop.GrantCPU(admission.Read, time.Millisecond, func() { order += name })
	}
	require.Equal(t, time.Millisecond, loop.GetDelay(admission.Read))
	loop.Post(admission.Edit, func() { order += "edit " })
	for hasEvents := true; hasEvents; {
		hasEvents = loop.RunTurn(func() { order += "| " })
	}
	require.Equal(t, "edit first | second | third | read | ", order)

	loop.GrantCPU(admission.Background, time.Microsecond, func() {})
	require.True(t, loop.RunTurn(func() {}), "the loop polls the network before the next grant")
	require.False(t, loop.RunTurn(func() {}))
	loop.Close()
	loop.GrantCPU(admission.Read, time.Millisecond, t.Fail)
	require.False(t, loop.RunTurn(func() {}))
}

func TestGrantsCountTowardTheShareOfTheirClass(t *testing.T) {
	const cost = 100 * time.Microsecond
	loop, grantedTime := newTestLoop(), time.Duration(0)
	editTime := loop.saturateClass(admission.Edit, 2, cost)
	var requestGrant func()
	requestGrant = func() {
		grantedTime += cost
		loop.GrantCPU(admission.Read, cost, requestGrant)
	}
	requestGrant()
	requestGrant() // A class has its share only while it always has an event waiting.
	loop.runFor(time.Second, 0)
	require.InEpsilon(t, *editTime/2, grantedTime, 0.05)
}

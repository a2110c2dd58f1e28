package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestLoansPrecedeTheEventsOfTheirClassAndFillTurns(t *testing.T) {
	loop, order := newTestLoop(), ""
	loop.Post(admission.Read, func() { order += "read " })
	loop.now += time.Millisecond
	for _, name := range []string{"first ", "second ", "third "} {
		loop.Lend(admission.Read, time.Millisecond, func() { order += name })
	}
	require.Equal(t, time.Millisecond, loop.GetDelay(admission.Read))
	loop.Post(admission.Edit, func() { order += "edit " })
	for hasEvents := true; hasEvents; {
		hasEvents = loop.RunTurn(func() { order += "| " })
	}
	require.Equal(t, "edit first | second | third | read | ", order)

	loop.Lend(admission.Background, time.Microsecond, func() {})
	require.True(t, loop.RunTurn(func() {}), "the loop polls the network before the next loan")
	require.False(t, loop.RunTurn(func() {}))
	loop.Close()
	loop.Lend(admission.Read, time.Millisecond, t.Fail)
	require.False(t, loop.RunTurn(func() {}))
}

func TestLoansCountTowardTheShareOfTheirClass(t *testing.T) {
	const cost = 100 * time.Microsecond
	loop, lent := newTestLoop(), time.Duration(0)
	editTime := loop.saturateClass(admission.Edit, 2, cost)
	var borrow func()
	borrow = func() {
		lent += cost
		loop.Lend(admission.Read, cost, borrow)
	}
	borrow()
	borrow() // A class has its share only while it always has an event waiting.
	loop.runFor(time.Second, 0)
	require.InEpsilon(t, *editTime/2, lent, 0.05)
}

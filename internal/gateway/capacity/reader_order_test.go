package capacity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/host/admission"
)

func TestTypistDoesNotWaitBehindQueuedReaders(t *testing.T) {
	gate := NewGate(admission.New(admission.Config{Now: func() time.Duration { return 0 }}))
	waiting := gate.readers.waiting
	for range 1000 {
		waiting.Push(admission.Read, waitingReader{func() {}, time.Now().Add(-time.Second)})
	}
	waiting.Push(admission.Edit, waitingReader{func() {}, time.Now()})
	require.True(t, gate.wakeReaders())
	require.Zero(t, waiting.Len(admission.Edit))
	require.Zero(t, gate.WaitToRead(admission.Edit))

	require.True(t, gate.wakeReaders())
	require.Equal(t, 1000-readerBatchSize, waiting.Len(admission.Read))
	require.True(t, gate.IsBusy())
	require.Zero(t, gate.GetDelay(admission.Edit))
}

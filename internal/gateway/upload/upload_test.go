package upload_test

import (
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/serving/service"
)

// startSender writes chunkCount chunks, each after a pause of interval.
func startSender(chunkCount, chunkBytes int, interval time.Duration) upload.Source {
	sender, receiver := net.Pipe()
	go func() {
		defer sender.Close()
		for range chunkCount {
			time.Sleep(interval)
			_, _ = sender.Write(make([]byte, chunkBytes))
		}
	}()
	return upload.Source{Reader: receiver, Size: -1, SetReadDeadline: receiver.SetReadDeadline}
}

func TestNoRateIsTooSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		data, _, err := upload.NewBudget(1<<20).ReadAll(t.Context(), startSender(1000, 100, service.RequestTimeout-time.Second), 1<<20)
		require.NoError(t, err)
		require.Equal(t, 100_000, len(data))
	})
}

func TestSlowInputLeavesTheBudgetToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacity = 32 << 20
		budget := upload.NewBudget(capacity)
		readInput := func(chunkCount int, interval time.Duration) {
			data, reserved, err := budget.ReadAll(t.Context(), startSender(chunkCount, 1<<20, interval), capacity)
			budget.Release(reserved)
			assert.NoError(t, err)
			assert.Equal(t, chunkCount<<20, len(data))
		}
		time.AfterFunc(3*time.Second, func() { readInput(10, 0) })
		readInput(32, time.Second)
		readInput(32, 0)
	})
}

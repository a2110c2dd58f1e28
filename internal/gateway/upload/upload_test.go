package upload_test

import (
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/bivane/fabric/internal/gateway/capacity/capacitytest"
	"github.com/bivane/fabric/internal/gateway/upload"
	"github.com/bivane/fabric/internal/host/admission"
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
		data, _, err := upload.ReadAll(t.Context(), capacitytest.NewLoop().Gate, startSender(1000, 100, service.RequestTimeout-time.Second), 1<<20)
		require.NoError(t, err)
		require.Equal(t, 100_000, len(data))
	})
}

func TestSlowInputLeavesTheBudgetToOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit, headroomBytes = 32 << 20, 128 << 20
		gate := capacitytest.NewLoop().Gate
		gate.SetMemory(1<<30, 0)
		gate.Reserve(admission.Read, gate.GetFreeBytes(admission.Read)-limit-headroomBytes)
		readInput := func(chunkCount int, interval time.Duration) {
			data, memory, err := upload.ReadAll(t.Context(), gate, startSender(chunkCount, 1<<20, interval), limit)
			memory.Release()
			assert.NoError(t, err)
			assert.Equal(t, chunkCount<<20, len(data))
		}
		time.AfterFunc(3*time.Second, func() { readInput(10, 0) })
		readInput(32, time.Second)
		readInput(32, 0)
	})
}

func TestSlowPastesLeaveMemoryForTypingOnAFullNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const capacityBytes = 1 << 30
		gate := capacitytest.NewLoop().Gate
		gate.SetMemory(capacityBytes, 0)
		var uploads sync.WaitGroup
		defer uploads.Wait()
		for range 10 {
			uploads.Go(func() {
				_, memory, err := upload.ReadAll(t.Context(), gate, startSender(4, 100_000, time.Second), service.MaxEditBytes)
				memory.Release()
				assert.NoError(t, err)
			})
			synctest.Wait()
		}
		time.Sleep(2 * time.Second)
		require.GreaterOrEqual(t, gate.GetReservedBytes(admission.Edit)+gate.GetReservedBytes(admission.Read), 10*service.MaxEditBytes)
		gate.SetMemory(capacityBytes, capacityBytes)
		require.Nil(t, gate.AdmitEdit(10))
	})
}

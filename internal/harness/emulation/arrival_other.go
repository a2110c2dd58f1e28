//go:build !linux

package emulation

import (
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/host/nonblocking"
)

// maxPollInterval bounds the lateness of every message to a client.
const maxPollInterval = 250 * time.Microsecond

func enableArrivalTimes(syscall.RawConn) {}

// readWithArrivalTime reads without blocking. Only Linux has arrival times for TCP, so the read counts as the arrival.
func readWithArrivalTime(descriptor uintptr, buffer []byte) (byteCount int, arrivedAt time.Duration, err error) {
	byteCount, err = nonblocking.Read(descriptor, buffer)
	return byteCount, getNow(), err
}

func delayAck(int) {}

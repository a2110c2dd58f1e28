//go:build !linux

package socket

import "time"

func isClosedAndIdle(uintptr, time.Duration) bool { return false }

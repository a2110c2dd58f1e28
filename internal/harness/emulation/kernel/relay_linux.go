package kernel

import (
	"bytes"
	"math/rand/v2"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// maxPathPackets bounds the packets in flight from one site to another.
	maxPathPackets = 1 << 14
	// maxUplinkDelay is the size of an uplink's buffer.
	maxUplinkDelay = 200 * time.Millisecond
	// destinationSiteOffset is the position in an IPv4 header of the address byte that GetAddress varies.
	destinationSiteOffset = 18
)

type packet struct {
	data  []byte
	dueAt time.Time
}

// relayPackets passes what one site sends to its destinations.
func (n *Network) relayPackets(fromIndex int) {
	paths := make([]chan packet, len(n.sites))
	for toIndex, destination := range n.sites {
		paths[toIndex] = make(chan packet, maxPathPackets)
		defer close(paths[toIndex])
		go deliverPackets(paths[toIndex], destination.device)
	}
	var uplinkFreeAt time.Time
	for buffer := make([]byte, mtuBytes); ; {
		byteCount, err := n.sites[fromIndex].device.Read(buffer)
		if err != nil {
			return
		}
		now, toIndex, isIPv4 := time.Now(), int(buffer[destinationSiteOffset]), buffer[0]>>4 == 4
		wait := max(0, uplinkFreeAt.Sub(now))
		if !isIPv4 || toIndex >= len(paths) || wait > maxUplinkDelay || rand.Float64() < n.config.Loss {
			continue
		}
		if n.config.UplinkMbit > 0 {
			wait += time.Duration(float64(8*byteCount) / n.config.UplinkMbit * float64(time.Microsecond))
		}
		uplinkFreeAt = now.Add(wait)
		select {
		case paths[toIndex] <- packet{bytes.Clone(buffer[:byteCount]), uplinkFreeAt.Add(n.config.GetRTT(fromIndex, toIndex) / 2)}:
		default:
		}
	}
}

func deliverPackets(path <-chan packet, device *os.File) {
	for next := range path {
		// Go's timers are rounded up to a millisecond.
		for wait := time.Until(next.dueAt); wait > 0; wait = time.Until(next.dueAt) {
			_ = unix.Nanosleep(new(unix.NsecToTimespec(int64(wait))), nil) // The loop repeats an interrupted sleep.
		}
		_, _ = device.Write(next.data) // It fails only after Close.
	}
}

package launcher

import (
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"strconv"
	"time"
)

// A node's ports are consecutive.
const (
	clientPortOffset = iota
	peerPortOffset
	adminPortOffset
	PortsPerNode
)

const (
	// Free ports are taken below the ephemeral range, where no outgoing connection can occupy the
	// port of a node that is down. The range starts at 32768 by default, and lower on some hosts.
	firstEphemeralPort    = 16384
	firstUnprivilegedPort = 1024
	portBlockSize         = 16
	maxReservationDelay   = 5 * time.Millisecond
)

// PortRange is a reservation of consecutive loopback ports.
type PortRange struct {
	First int
	// locks has a UDP socket for each block of ports, which keeps other processes from reserving it.
	locks []io.Closer
}

// ReservePorts reserves count consecutive free ports until Close.
func ReservePorts(count int) (*PortRange, error) {
	ports := &PortRange{}
	for ports.First = firstEphemeralPort - portBlockSize; ports.First >= firstUnprivilegedPort; ports.First -= portBlockSize {
		hasBlocks := len(ports.locks) > 0
		if !ports.reserveBlock() {
			ports.Close()
			if hasBlocks { // Two processes that search together would otherwise keep taking each other's next block.
				time.Sleep(rand.N(maxReservationDelay))
			}
		} else if len(ports.locks)*portBlockSize >= count {
			return ports, nil
		}
	}
	return nil, errors.Join(fmt.Errorf("no %d consecutive ports are free", count), ports.Close())
}

func (r *PortRange) reserveBlock() bool {
	lock, err := net.ListenPacket("udp", "127.0.0.1:"+strconv.Itoa(r.First))
	if err != nil {
		return false
	}
	r.locks = append(r.locks, lock)
	for offset := range portBlockSize {
		listener, err := net.Listen("tcp", "127.0.0.1:"+strconv.Itoa(r.First+offset))
		if err != nil {
			return false
		}
		listener.Close()
	}
	return true
}

// Close ends the reservation.
func (r *PortRange) Close() (err error) {
	for _, lock := range r.locks {
		err = errors.Join(err, lock.Close())
	}
	r.locks = nil
	return err
}

func (c *Cluster) reservePorts() error {
	count := 0
	for siteIndex := range c.config.Map.Sites {
		count += PortsPerNode * c.config.countSiteNodes(siteIndex)
	}
	if basePort := c.config.BasePort; basePort < 0 || basePort > math.MaxUint16-count {
		return fmt.Errorf("base port %d is out of range: the nodes need %d consecutive ports below %d", basePort, count, math.MaxUint16)
	} else if basePort != 0 {
		return nil
	}
	ports, err := ReservePorts(count)
	if err != nil {
		return err
	}
	c.config.BasePort, c.resources = ports.First, append(c.resources, ports)
	return nil
}

package testbed

import (
	"github.com/bivane/fabric/internal/harness/simulation/world"
	"github.com/bivane/fabric/internal/host"
)

// SetDiskPressure gives the running boot of node a measurement of its disk that has pressure.
func SetDiskPressure(node *world.Node, pressure host.DiskPressure) {
	space := host.DiskSpace{FreeBytes: 1 << 40, ReserveBytes: 1 << 29, MarginBytes: 1 << 30}
	if pressure != host.PressureNone {
		for space.FreeBytes = space.ReserveBytes + space.MarginBytes; space.GetPressure(host.PressureNone) < pressure; {
			space.FreeBytes -= 1 << 24
		}
	}
	node.Do(func() { GetFabric(node).SetDiskSpace(space) })
}

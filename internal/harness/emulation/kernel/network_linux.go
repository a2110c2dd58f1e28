// Package kernel connects network namespaces by delayed, lossy paths, so that the kernel's own TCP runs
// over a wide-area network on one machine. It is the reference for package emulation. It needs root and
// the ip command, but not netem.
package kernel

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

const mtuBytes = 1500

// Config describes the paths between at most 256 sites.
type Config struct {
	SiteCount int
	GetRTT    func(fromIndex, toIndex int) time.Duration
	// Loss is the fraction of packets that each direction drops.
	Loss float64
	// UplinkMbit caps what each site sends, through one FIFO queue. 0 is unlimited.
	UplinkMbit float64
}

// Network is a set of sites, each of which is a network namespace.
type Network struct {
	config Config
	sites  []*site
}

type site struct {
	device *os.File
	// calls run on the one thread that is in the namespace.
	calls chan func()
}

// Start creates the sites and relays their packets until Close.
func Start(config Config) (*Network, error) {
	n := &Network{config: config}
	for siteIndex := range config.SiteCount {
		added := &site{calls: make(chan func())}
		n.sites = append(n.sites, added)
		go func() {
			// The thread stays locked, so it ends with the goroutine and runs no other.
			runtime.LockOSThread()
			for call := range added.calls {
				call()
			}
		}()
		if err := n.Run(siteIndex, func() error { return added.createNamespace(GetAddress(siteIndex)) }); err != nil {
			n.Close()
			return nil, fmt.Errorf("create the network namespace of site %d: %w", siteIndex, err)
		}
	}
	for siteIndex := range n.sites {
		go n.relayPackets(siteIndex)
	}
	return n, nil
}

// GetAddress returns the address of a site, which only the other sites can reach.
func GetAddress(siteIndex int) netip.Addr {
	return netip.AddrFrom4([4]byte{198, 18, byte(siteIndex), 1})
}

// Run calls action at a site. The sockets that it opens and the processes that it starts stay there.
func (n *Network) Run(siteIndex int, action func() error) error {
	result := make(chan error)
	n.sites[siteIndex].calls <- func() { result <- action() }
	return <-result
}

// Close removes the sites.
func (n *Network) Close() {
	for _, s := range n.sites {
		close(s.calls)
		s.device.Close()
	}
}

func (s *site) createNamespace(address netip.Addr) error {
	if err := unix.Unshare(unix.CLONE_NEWNET); err != nil {
		return err
	}
	descriptor, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	request, _ := unix.NewIfreq("wan") // It fails only for a long name.
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI)
	if err := unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request); err != nil {
		return errors.Join(err, unix.Close(descriptor))
	}
	s.device = os.NewFile(uintptr(descriptor), "wan")
	command := exec.Command("ip", "-batch", "-")
	command.Stdin = strings.NewReader(fmt.Sprintf(
		"link set lo up\naddress add %s/16 dev wan\nlink set wan up mtu %d txqueuelen %d\n", address, mtuBytes, maxPathPackets))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("ip: %w: %s", err, output)
	}
	return nil
}

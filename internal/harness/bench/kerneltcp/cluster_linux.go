package kerneltcp

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/bivane/fabric/client"
	"github.com/bivane/fabric/internal/harness/emulation"
	"github.com/bivane/fabric/internal/harness/emulation/kernel"
	"github.com/bivane/fabric/internal/harness/launcher"
	"github.com/bivane/fabric/internal/security/pki"
)

const (
	regionSiteCount = 3
	siteCount       = 2 * regionSiteCount
	// Each site has its own loopback interface.
	clientAddress = "127.0.0.1:7400"
	// settleDuration lets the home shards elect their owners and the nodes fetch their records.
	settleDuration = 8 * time.Second
)

// cluster has one node in each network namespace.
type cluster struct {
	*Options
	directory string
	network   *kernel.Network
	nodes     []*exec.Cmd
	clients   []*client.Client
}

func (c *cluster) start(ctx context.Context) (err error) {
	if c.directory, err = os.MkdirTemp("", "bivane-tcp-"); err != nil {
		return err
	}
	if c.network, err = kernel.Start(kernel.Config{SiteCount: siteCount, GetRTT: c.getRTT, Loss: c.Loss, UplinkMbit: c.UplinkMbit}); err != nil {
		return fmt.Errorf("%w; this measurement needs root", err)
	}
	if err := pki.CreateAuthority(c.directory); err != nil {
		return err
	}
	for siteIndex := range siteCount {
		if err := c.network.Run(siteIndex, func() error { return c.startNode(ctx, siteIndex) }); err != nil {
			return err
		}
	}
	if err := errors.Join(emulation.Sleep(ctx, settleDuration/2), c.network.Run(0, func() error {
		return runCommand(ctx, c.NodeBinary, "init", "--wait", "1m")
	})); err != nil {
		return err
	}
	for siteIndex := range siteCount {
		if err := c.connectClient(siteIndex); err != nil {
			return err
		}
	}
	return emulation.Sleep(ctx, settleDuration)
}

func (c *cluster) getRTT(fromIndex, toIndex int) time.Duration {
	if fromIndex/regionSiteCount == toIndex/regionSiteCount {
		return c.NearRTT
	}
	return c.FarRTT
}

func getPeerAddress(siteIndex int) string { return kernel.GetAddress(siteIndex).String() + ":7401" }

func getSiteName(siteIndex int) string { return fmt.Sprint("site", siteIndex) }

func (c *cluster) startNode(ctx context.Context, siteIndex int) error {
	name := getSiteName(siteIndex)
	if err := errors.Join(runCommand(ctx, "sh", "-c", c.SetupCommand), pki.IssueNodeCertificate(c.directory, c.directory, name, name, nil)); err != nil {
		return err
	}
	node := exec.CommandContext(ctx, c.NodeBinary, "node", "--data-dir", name, "--log-level", "error",
		"--ca-file", "ca.crt", "--cert-file", name+".crt", "--key-file", name+".key",
		"--seeds", getPeerAddress(0), "--peer-listen", getPeerAddress(siteIndex), "--client-listen", clientAddress)
	node.Dir, node.Stderr, node.SysProcAttr = c.directory, os.Stderr, launcher.BuildProcessAttributes()
	if err := node.Start(); err != nil {
		return err
	}
	c.nodes = append(c.nodes, node)
	return nil
}

func (c *cluster) connectClient(siteIndex int) error {
	connected, err := client.New(client.Config{
		Sites: []client.Site{{Name: getSiteName(siteIndex), URLs: []string{"http://" + clientAddress}}},
		Dial: func(ctx context.Context, network, address string) (conn net.Conn, err error) {
			err = c.network.Run(siteIndex, func() (err error) {
				conn, err = new(net.Dialer).DialContext(ctx, network, address)
				return err
			})
			return conn, err
		},
	})
	if err == nil {
		c.clients = append(c.clients, connected)
	}
	return err
}

func (c *cluster) close() {
	for _, connected := range c.clients {
		connected.Close()
	}
	for _, node := range c.nodes {
		_ = node.Process.Kill()
		_ = node.Wait() // It reports the signal.
	}
	if c.network != nil {
		c.network.Close()
	}
	os.RemoveAll(c.directory)
}

func runCommand(ctx context.Context, name string, arguments ...string) error {
	if output, err := exec.CommandContext(ctx, name, arguments...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %q: %w: %s", name, arguments, err, output)
	}
	return nil
}

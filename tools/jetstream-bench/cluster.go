package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/bivane/fabric/internal/harness/launcher"
)

// Offsets in each server's ports.
const (
	clientPort = iota
	peerPort
	adminPort
	portsPerServer
)

// cluster holds the processes, ports and files of one run.
type cluster struct {
	options
	directory string
	ports     *launcher.PortRange
	processes []*exec.Cmd
	// profileURLs has the base URL of each server that serves pprof.
	profileURLs []string
}

func newCluster(o options) (c *cluster, err error) {
	c = &cluster{options: o}
	if c.ports, err = launcher.ReservePorts(serverCount * portsPerServer); err == nil {
		c.directory, err = os.MkdirTemp(o.dataDirectory, "jetstream-bench-")
	}
	return c, err
}

func (c *cluster) getAddress(serverIndex, portOffset int) string {
	return "127.0.0.1:" + strconv.Itoa(c.ports.First+serverIndex*portsPerServer+portOffset)
}

func (c *cluster) getPath(name string) string {
	return filepath.Join(c.directory, name)
}

// startServer runs the next server on its core.
func (c *cluster) startServer(arguments ...string) error {
	process := exec.Command("taskset", append([]string{"--cpu-list", strconv.Itoa(c.cores[len(c.processes)])}, arguments...)...)
	process.Stderr, process.SysProcAttr = os.Stderr, launcher.BuildProcessAttributes()
	if err := process.Start(); err != nil {
		return err
	}
	c.processes = append(c.processes, process)
	return nil
}

func (c *cluster) stopServers() {
	for _, process := range c.processes {
		_ = process.Process.Kill() // It fails only if the process has ended.
		_ = process.Wait()         // The status is that of the signal.
	}
	os.RemoveAll(c.directory)
	c.ports.Close()
}

// measureUsage returns the CPU time and the resident memory of all servers together.
func (c *cluster) measureUsage() (cpuSeconds float64, residentBytes int, err error) {
	for _, command := range c.processes {
		process, err := procfs.NewProc(command.Process.Pid)
		if err != nil {
			return 0, 0, err
		}
		status, err := process.Stat()
		if err != nil {
			return 0, 0, err
		}
		cpuSeconds, residentBytes = cpuSeconds+status.CPUTime(), residentBytes+status.ResidentMemory()
	}
	return cpuSeconds, residentBytes, nil
}

// startProfiles saves the profiles of each server in group, if they were requested.
func (c *cluster) startProfiles(group *errgroup.Group) {
	for index := 0; index < len(c.profileURLs) && c.profileDirectory != ""; index++ {
		group.Go(func() error { return c.saveProfiles(index) })
		group.Go(func() error {
			return c.saveProfile(index, "allocs", fmt.Sprintf("allocs?seconds=%d", int(c.duration.Seconds())))
		})
	}
}

// saveProfiles saves a server's CPU profile over the measurement, and then its heap profile.
func (c *cluster) saveProfiles(serverIndex int) error {
	return errors.Join(
		c.saveProfile(serverIndex, "cpu", fmt.Sprintf("profile?seconds=%d", int(c.duration.Seconds()))),
		c.saveProfile(serverIndex, "heap", "heap"))
}

func (c *cluster) saveProfile(serverIndex int, name, endpoint string) error {
	response, err := http.Get(c.profileURLs[serverIndex] + "/debug/pprof/" + endpoint)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	profile, err := io.ReadAll(response.Body)
	path := filepath.Join(c.profileDirectory, fmt.Sprintf("%s-%d.pprof", name, serverIndex))
	return errors.Join(err, launcher.WriteFile(path, profile, 0o644))
}

// retryOperation repeats operation until it succeeds or ctx ends.
func retryOperation(ctx context.Context, operation func(context.Context) error) error {
	for {
		attemptContext, cancel := context.WithTimeout(ctx, 5*time.Second)
		err := operation(attemptContext)
		cancel()
		if err == nil || ctx.Err() != nil {
			return err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

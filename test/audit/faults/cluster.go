// Package faults runs `bivane dev` and injects the faults of docs/guide/guarantees.md into it, through
// cluster.json, signals, the data directories and the faults file.
package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

const (
	waitTimeout  = 3 * time.Minute
	pollInterval = 10 * time.Millisecond
)

// Cluster is a running `bivane dev`.
type Cluster struct {
	// commandPath is the binary of operators' commands after an upgrade, and otherwise empty.
	commandPath string
	Nodes       []*Node `json:"nodes"`

	directory string
	dev       *exec.Cmd
	logger    *log.Logger
	stop      context.CancelFunc

	mutex      sync.Mutex
	conditions []*condition
	// removedSites has the names of sites as its keys.
	removedSites sync.Map
}

// StartCluster runs `bivane dev` with arguments in directory, which must not exist.
func StartCluster(binary, directory string, arguments []string, logger *log.Logger) (*Cluster, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Cluster{directory: directory, logger: logger, stop: stop}
	c.dev = exec.Command(binary, append([]string{"dev", "--dir", directory}, arguments...)...)
	c.dev.Stderr = logger.Writer()
	if err := c.dev.Start(); err != nil {
		return nil, err
	}
	err := waitUntilSuccess(func() error {
		description, err := os.ReadFile(c.GetClusterFile())
		return errors.Join(err, json.Unmarshal(description, c))
	})
	for _, node := range c.Nodes {
		node.process, _ = os.FindProcess(node.PID) // It never fails on Unix.
		node.reloadRequests = make(chan struct{}, 1)
		go node.reloadConditions(ctx)
	}
	if err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

// AddNodeFlags restarts the nodes with settings for which `bivane dev` has no flag.
func (c *Cluster) AddNodeFlags(flags []string) error {
	for _, node := range c.Nodes {
		node.Argv = append(node.Argv, flags...)
	}
	return errors.Join(c.crashNodes("crash", c.Nodes, 0, (*Node).keepDisk), waitUntilSuccess(c.checkRepaired))
}

// GetClusterFile returns the path of cluster.json.
func (c *Cluster) GetClusterFile() string { return filepath.Join(c.directory, "cluster.json") }

// Close ends every process of the cluster.
func (c *Cluster) Close() {
	c.stop()
	for _, node := range c.Nodes {
		_ = node.stopProcess(syscall.SIGKILL)
	}
	_ = c.dev.Process.Signal(os.Interrupt)
	_ = c.dev.Wait()
}

func waitUntilSuccess(attempt func() error) error {
	for deadline := time.Now().Add(waitTimeout); ; time.Sleep(pollInterval) {
		err := attempt()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("timeout after %v: %w", waitTimeout, err)
		}
	}
}

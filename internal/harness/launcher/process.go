package launcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/bivane/fabric/internal/node/config"
)

const maxLogExcerptBytes = 1500

// process is one boot of a node.
type process struct {
	command *exec.Cmd
	// lifetime ends when the process has exited.
	lifetime                  context.Context
	markExited                context.CancelFunc
	isExitRequested, isPaused atomic.Bool
	// logOffset is where the process's output starts in the log file.
	logOffset int64
	// cpuTime is the last reading.
	cpuTime time.Duration
}

func (p *process) isRunning() bool { return p != nil && p.lifetime.Err() == nil }

func (p *process) getFinalCPUTime() time.Duration {
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}

func (p *process) sendSignal(signal syscall.Signal) error {
	if err := p.command.Process.Signal(signal); !errors.Is(err, os.ErrProcessDone) {
		return err
	}
	return nil
}

func (n *Node) getProcess() *process {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.process
}

// IsRunning reports whether the node has a process, which may be paused.
func (n *Node) IsRunning() bool { return n.getProcess().isRunning() }

// isActive reports whether the node has a process that is not paused.
func (n *Node) isActive() bool {
	p := n.getProcess()
	return p.isRunning() && !p.isPaused.Load()
}

// PID returns the ID of the node's last process, or 0 before the first.
func (n *Node) PID() int {
	if p := n.getProcess(); p != nil {
		return p.command.Process.Pid
	}
	return 0
}

// Start starts the node's process and does not wait for it to serve.
func (n *Node) Start() error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.IsLocal || n.isClosed || n.process.isRunning() {
		return fmt.Errorf("cannot start node %s: local=%t, closed=%t, running=%t", n.Name, n.IsLocal, n.isClosed, n.process.isRunning())
	}
	log, err := os.OpenFile(n.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := n.Argv()
	p := &process{command: exec.Command(argv[0], argv[1:]...)}
	p.lifetime, p.markExited = context.WithCancel(context.Background())
	if p.logOffset, err = log.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	p.command.Stdout, p.command.Stderr = log, log
	p.command.Env, p.command.SysProcAttr = n.cluster.buildEnvironment(), BuildProcessAttributes()
	// The runtime would otherwise start with all of the machine's processors, and never ends the threads that it creates for them.
	p.command.Env = append(p.command.Env, fmt.Sprint("GOMAXPROCS=", n.cluster.countNodeProcessors()))
	if c := &n.cluster.config; c.RegionLabels == LabelsInEnvironment {
		p.command.Env = append(p.command.Env, "BIVANE_LABELS="+c.Map.Sites[n.SiteIndex].Region)
	}
	if err := p.command.Start(); err != nil {
		return fmt.Errorf("start node %s: %w", n.Name, err)
	}
	if n.process != nil {
		n.earlierCPUTime += n.process.getFinalCPUTime()
	}
	n.process = p
	go n.waitForExit(p)
	return nil
}

// buildEnvironment drops inherited overrides, which would give every node the same port or directory.
func (c *Cluster) buildEnvironment() []string {
	inherited := slices.DeleteFunc(os.Environ(), func(variable string) bool {
		return strings.HasPrefix(variable, config.EnvironmentPrefix) && !strings.HasPrefix(variable, config.EnvironmentPrefix+"LOG_")
	})
	return append(inherited, c.config.Environment...)
}

func (n *Node) waitForExit(p *process) {
	// describeExit reads the outcome from ProcessState.
	_ = p.command.Wait()
	p.markExited()
	if onExit := n.cluster.config.OnExit; onExit != nil && !p.isExitRequested.Load() {
		onExit(n, n.describeExit(p))
	}
}

// describeExit returns the exit status of p with its panic or its error message.
func (n *Node) describeExit(p *process) error {
	log, _ := os.ReadFile(n.LogFile)
	log = append([]byte("\n"), log[min(p.logOffset, int64(len(log))):]...)
	var excerpt []byte
	for _, prefix := range []string{"\nbivane: ", "\nfatal error: ", "\npanic: "} {
		if start := bytes.Index(log, []byte(prefix)); start >= 0 {
			excerpt = bytes.TrimRight(log[start:min(len(log), start+maxLogExcerptBytes)], "\n")
		}
	}
	return fmt.Errorf("%s (log: %s)%s", p.command.ProcessState, n.LogFile, excerpt)
}

// Kill sends SIGKILL and waits for the process to end. It does nothing if the node is down.
func (n *Node) Kill() error { return n.stopProcess(context.Background(), syscall.SIGKILL) }

// Terminate sends SIGTERM and waits for the process to end.
func (n *Node) Terminate(ctx context.Context) error { return n.stopProcess(ctx, syscall.SIGTERM) }

func (n *Node) stopProcess(ctx context.Context, signal syscall.Signal) error {
	p := n.getProcess()
	if !p.isRunning() {
		return nil
	}
	p.isExitRequested.Store(true)
	if err := p.sendSignal(signal); err != nil {
		return err
	}
	select {
	case <-p.lifetime.Done():
	case <-ctx.Done():
		return fmt.Errorf("node %s did not stop: %w", n.Name, ctx.Err())
	}
	if p.command.ProcessState.ExitCode() > 0 {
		return fmt.Errorf("node %s failed while stopping: %w", n.Name, n.describeExit(p))
	}
	return nil
}

// Pause sends SIGSTOP. It does nothing if the node is down.
func (n *Node) Pause() error { return n.setPaused(true, syscall.SIGSTOP) }

// Resume sends SIGCONT, and applies the faults that changed during the pause.
func (n *Node) Resume() error {
	if err := n.setPaused(false, syscall.SIGCONT); err != nil {
		return err
	}
	return n.reloadFaults(context.Background())
}

func (n *Node) setPaused(isPaused bool, signal syscall.Signal) error {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.process.isRunning() {
		return nil
	}
	n.process.isPaused.Store(isPaused)
	return n.process.sendSignal(signal)
}

func (n *Node) killProcesses() {
	n.mutex.Lock()
	wasStarted := n.process != nil && !n.isClosed
	n.isClosed = true
	n.mutex.Unlock()
	if n.IsRunning() {
		_ = n.Kill()
	} else if wasStarted {
		n.killStoreHolder()
	}
}

// killStoreHolder kills the process that has the node's store open, if any.
func (n *Node) killStoreHolder() {
	file, err := os.Open(filepath.Join(n.DataDirectory, "LOCK"))
	if err != nil {
		return
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_RDLCK}
	if syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock) == nil && lock.Type != syscall.F_UNLCK && lock.Pid > 0 &&
		syscall.Kill(int(lock.Pid), syscall.SIGKILL) == nil {
		// The lock is granted when the process has ended.
		_ = syscall.FcntlFlock(file.Fd(), syscall.F_SETLKW, &syscall.Flock_t{Type: syscall.F_RDLCK})
	}
}

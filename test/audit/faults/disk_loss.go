package faults

import (
	"bytes"
	"errors"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"
)

const (
	// cloneHost is a loopback address on which no outgoing connection takes a port.
	cloneHost = "127.0.0.2"
	// flippedBitCount makes it likely that the load reads a damaged block during the fault.
	flippedBitCount = 8
	// damageExitDelay lets a node that has just read its damaged metadata exit.
	damageExitDelay = time.Second
)

// repeatDiskLoss injects the faults that count as a lost disk. nodes must be in one failure domain.
func (i *injector) repeatDiskLoss(nodes []*Node) error {
	return i.repeatFault(func() error {
		switch node, duration := nodes[i.random.IntN(len(nodes))], i.drawDuration(); i.random.IntN(6) {
		case 0:
			return i.crashNodes("empty disk", nodes, duration/2, (*Node).wipeDisk)
		case 1:
			return i.crashNodes("crash and copy", nodes, 0, (*Node).copyDisk)
		case 2:
			return i.cloneNode(node, duration, i.drawDuration())
		case 3:
			return i.damageTables(node, duration)
		default:
			age := i.random.IntN(3)
			return i.crashNodes("old disk", nodes, duration/2, func(node *Node) error { return node.restoreDisk(age) })
		}
	})
}

// copyRunningDisks gives every node a disk copy from before the moves and deletions of the rounds.
func (c *Cluster) copyRunningDisks() error {
	return runConcurrently(c.Nodes, func(node *Node) error {
		return errors.Join(node.pauseAndCopyDisk(), node.sendSignal(syscall.SIGCONT))
	})
}

func (n *Node) pauseAndCopyDisk() error {
	err := n.sendSignal(syscall.SIGSTOP)
	time.Sleep(20 * pollInterval) // Each thread stops when its system call returns.
	return errors.Join(err, n.copyDisk())
}

// cloneNode starts a second process from a copy of a paused node's disk, and then lets both run. The
// emulated network has one address for each node, so the clone has only the connections that it dials.
func (c *Cluster) cloneNode(node *Node, pauseDuration, overlapDuration time.Duration) error {
	node.faultMutex.Lock()
	defer node.faultMutex.Unlock()
	c.logger.Printf("%s: clone, with a pause of %v and an overlap of %v", node.Name, pauseDuration, overlapDuration)
	clone, err := node.pauseAndStartClone()
	if err != nil {
		return errors.Join(err, node.sendSignal(syscall.SIGCONT))
	}
	time.Sleep(pauseDuration)
	err = node.sendSignal(syscall.SIGCONT)
	time.Sleep(overlapDuration)
	return errors.Join(err, clone.stopProcess(syscall.SIGKILL))
}

func (n *Node) pauseAndStartClone() (*Node, error) {
	if err := n.pauseAndCopyDisk(); err != nil {
		return nil, err
	}
	clone := &Node{Name: n.Name + " (clone)", DataDirectory: n.DataDirectory + ".clone", diskCopies: n.diskCopies, selectBinary: n.selectBinary}
	clone.Argv = append(slices.Clone(n.Argv), "--data-dir", clone.DataDirectory)
	if err := errors.Join(clone.addListenFlags(), clone.restoreDisk(0)); err != nil {
		return nil, err
	}
	return clone, clone.startProcess()
}

// addListenFlags holds each free port until it has all three, because the kernel may offer a closed one again.
func (n *Node) addListenFlags() error {
	for _, flag := range []string{"--client-listen", "--peer-listen", "--admin-listen"} {
		listener, err := net.Listen("tcp", cloneHost+":0")
		if err != nil {
			return err
		}
		defer listener.Close()
		n.Argv = append(n.Argv, flag, listener.Addr().String())
	}
	return nil
}

// damageTables restarts the node with flipped bits, and flips them back after duration. Damage that the
// node has not found by then would otherwise coincide with the disk losses of a later round.
func (i *injector) damageTables(node *Node, duration time.Duration) error {
	node.faultMutex.Lock()
	defer node.faultMutex.Unlock()
	err := node.stopProcess(syscall.SIGKILL)
	earlierOutput, readErr := os.ReadFile(node.getLogPath())
	bits, drawErr := i.drawTableBits(node)
	i.logger.Printf("%s: %d flipped bits for %v", node.Name, len(bits), duration)
	err = errors.Join(err, readErr, drawErr, flipBits(bits), clearDirectory(node.getMarkDirectory()), node.startProcess())
	time.Sleep(duration)
	err = errors.Join(err, flipBits(bits))
	for _, bit := range bits {
		err = errors.Join(err, bit.table.Close())
	}
	time.Sleep(damageExitDelay)
	output, readErr := os.ReadFile(node.getLogPath())
	if !bytes.Contains(bytes.TrimPrefix(output, earlierOutput), []byte("the node's own metadata")) {
		return errors.Join(err, readErr)
	}
	i.logger.Printf("%s: empty disk after damage to its metadata", node.Name)
	_ = node.stopProcess(syscall.SIGKILL) // It has exited, or is about to.
	return errors.Join(err, node.wipeDisk(), clearDirectory(node.getMarkDirectory()), node.startProcess())
}

// tableBit keeps its table open, because the node may delete the file.
type tableBit struct {
	table  *os.File
	offset int64
}

func (i *injector) drawTableBits(node *Node) (bits []tableBit, err error) {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "*.sst"))
	for range min(flippedBitCount, 2*len(paths)) {
		table, err := os.OpenFile(paths[i.random.IntN(len(paths))], os.O_RDWR, 0)
		if err != nil {
			return bits, err
		}
		info, err := table.Stat()
		if err != nil || info.Size() == 0 {
			return bits, errors.Join(err, table.Close())
		}
		bits = append(bits, tableBit{table, i.random.Int64N(info.Size())})
	}
	return bits, err
}

func flipBits(bits []tableBit) (err error) {
	for _, bit := range bits {
		value := make([]byte, 1)
		_, readErr := bit.table.ReadAt(value, bit.offset)
		value[0] ^= 1
		_, writeErr := bit.table.WriteAt(value, bit.offset)
		err = errors.Join(err, readErr, writeErr)
	}
	return err
}

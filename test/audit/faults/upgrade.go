package faults

import (
	"math/rand/v2"
	"slices"
	"time"
)

const finalizationTimeout = 30 * time.Second

// mixReleases makes each later start of a node run either the binary that started the cluster or newBinary.
// The other faults then roll nodes forward and back.
func (c *Cluster) mixReleases(newBinary string, seed uint64) {
	for index, node := range c.Nodes {
		binaries, random := []string{node.Argv[0], newBinary}, rand.New(rand.NewPCG(seed, uint64(index)))
		node.selectBinary = func() string { return binaries[random.IntN(len(binaries))] }
	}
}

// restartEveryOtherNode has the releases meet from the start of a round.
func (c *Cluster) restartEveryOtherNode() error {
	for nodes := range slices.Chunk(c.Nodes, 2) {
		if err := c.restartNodes(nodes[:1], 0); err != nil {
			return err
		}
	}
	return nil
}

// finishRollout restarts each node with newBinary. No other fault may be in progress.
func (c *Cluster) finishRollout(newBinary string) error {
	c.commandPath = newBinary
	for _, node := range c.Nodes {
		node.selectBinary = func() string { return newBinary }
		if err := c.restartNodes([]*Node{node}, 0); err != nil {
			return err
		}
	}
	return waitUntilSuccess(c.checkRepaired)
}

// repeatFinalization tries until the round ends. The command may refuse while nodes fail.
func (i *injector) repeatFinalization() error {
	for ; time.Now().Before(i.endAt); time.Sleep(time.Duration(i.random.IntN(1000)) * time.Millisecond) {
		if i.finalizeUpgrade() == nil {
			break
		}
	}
	return nil
}

func (c *Cluster) finalizeUpgrade() error {
	_, err := c.runCommand(finalizationTimeout, c.Nodes[0], "upgrade", "finalize")
	c.logger.Printf("finalization: %v", err)
	return err
}

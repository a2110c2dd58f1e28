package faults

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"regexp"
	"slices"
	"syscall"
)

var revivedPattern = regexp.MustCompile(`"condition": *"revived"`)

// repeatRevival runs `bivane revive` during faults that lose no majority. It must change nothing, and
// its exit status only says whether a quorum was down.
func (i *injector) repeatRevival() error {
	return i.repeatFault(func() error {
		ctx, cancel := context.WithDeadline(context.Background(), i.endAt)
		defer cancel()
		output, _ := i.runCommand(ctx, i.selectSiteOrNode()[0], "revive", "--accept-data-loss", "--concurrency", "16", "--json")
		if revivedPattern.Match(output) {
			return fmt.Errorf("a split was revived although no majority was lost: %s", output)
		}
		return nil
	})
}

// DestroyAndRevive exceeds the fault model: it destroys sites for good, and follows docs/backup.md. The
// cluster must be idle, so that the survivors have every edit and the promises still apply.
func (c *Cluster) DestroyAndRevive(sites []string) error {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	var survivors []*Node
	var err error
	for _, node := range c.Nodes {
		if slices.Contains(sites, node.Site) {
			err = errors.Join(err, node.sendSignal(syscall.SIGKILL))
		} else {
			survivors = append(survivors, node)
		}
	}
	c.Nodes = survivors
	for _, site := range sites {
		_, removalErr := c.runCommand(ctx, survivors[0], "site", "remove", "--lost", "--force", site)
		err = errors.Join(err, removalErr)
	}
	output, revivalErr := c.runCommand(ctx, survivors[0], "revive", "--accept-data-loss", "--json")
	revivedCount := len(revivedPattern.FindAll(output, -1))
	c.logger.Printf("destroyed %v, and revived %d splits", sites, revivedCount)
	if revivedCount == 0 {
		err = errors.Join(err, fmt.Errorf("no split was revived after the loss of %v: %s", sites, output))
	}
	return errors.Join(err, revivalErr, waitUntilSuccess(c.checkRepaired))
}

// runCommand runs a bivane command against the admin port of node, and returns its standard output.
func (c *Cluster) runCommand(ctx context.Context, node *Node, arguments ...string) ([]byte, error) {
	output, err := exec.CommandContext(ctx, c.dev.Path, append(arguments, "--admin-url", node.AdminURL)...).Output()
	if err != nil {
		err = fmt.Errorf("bivane %v: %w: %.2000s", arguments, err, output)
	}
	return output, err
}

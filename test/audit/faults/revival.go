package faults

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

var revivedPattern = regexp.MustCompile(`"condition": *"revived"`)

// repeatRevival runs `bivane revive` during faults that lose no majority. It must change nothing, and
// its exit status only says whether a quorum was down.
func (i *injector) repeatRevival() error {
	return i.repeatFault(func() error {
		node := i.selectSiteOrNode()[0]
		output, _ := i.runCommand(time.Until(i.endAt), node, "revive", "--accept-data-loss", "--concurrency", "16", "--json")
		if revivedPattern.Match(output) {
			return fmt.Errorf("a split was revived although no majority was lost: %s", output)
		}
		return nil
	})
}

// DestroySites exceeds the fault model: it kills the nodes of sites permanently, and declares them lost.
func (c *Cluster) DestroySites(sites []string) (err error) {
	c.logger.Printf("destroy %v", sites)
	var survivors []*Node
	for _, node := range c.Nodes {
		if slices.Contains(sites, node.Site) {
			err = errors.Join(err, node.sendSignal(syscall.SIGKILL))
		} else {
			survivors = append(survivors, node)
		}
	}
	c.Nodes = survivors
	for _, site := range sites {
		_, removalErr := c.runCommand(waitTimeout, c.Nodes[0], "site", "remove", "--lost", "--force", site)
		err = errors.Join(err, removalErr)
	}
	return err
}

// ReviveDocuments returns the last seq that each revived document kept, once the cluster is repaired.
func (c *Cluster) ReviveDocuments() (map[string]uint64, error) {
	output, err := c.runCommand(waitTimeout, c.Nodes[0], "revive", "--accept-data-loss", "--json")
	var report struct {
		Findings []struct {
			DocumentID string  `json:"document_id"`
			Seq        *uint64 `json:"seq"`
		}
	}
	err = errors.Join(err, json.Unmarshal(output, &report))
	keptSeqs := map[string]uint64{}
	for _, finding := range report.Findings {
		if finding.Seq != nil {
			keptSeqs[finding.DocumentID] = *finding.Seq
		}
	}
	c.logger.Printf("revived %d documents", len(keptSeqs))
	if len(keptSeqs) == 0 {
		err = errors.Join(err, fmt.Errorf("no document was revived: %s", output))
	}
	err = errors.Join(err, os.WriteFile(filepath.Join(c.directory, "revive.json"), output, 0o600))
	return keptSeqs, errors.Join(err, waitUntilSuccess(c.checkRepaired))
}

// runCommand runs a bivane command against the admin port of node, and returns its standard output.
func (c *Cluster) runCommand(timeout time.Duration, node *Node, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, cmp.Or(c.commandPath, c.dev.Path), append(arguments, "--admin-url", node.AdminURL)...)
	command.Env = append(os.Environ(), "BIVANE_TOKEN="+node.adminToken)
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("bivane %v: %w: %.2000s", arguments, err, output)
	}
	return output, err
}

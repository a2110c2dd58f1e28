package faults

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

var adminClient = &http.Client{Timeout: 10 * time.Second}

// condition is one entry of the faults file in docs/reference/emulation.md.
type condition struct {
	Nodes       []string      `json:"nodes"`
	PeerSites   []string      `json:"peer_sites,omitzero"`
	Isolate     bool          `json:"isolate,omitzero"`
	OneWay      bool          `json:"one_way,omitzero"`
	DiskFull    bool          `json:"disk_full,omitzero"`
	DiskLow     bool          `json:"disk_low,omitzero"`
	LinkDelay   time.Duration `json:"link_delay_ns,omitzero"`
	SyncDelay   time.Duration `json:"sync_delay_ns,omitzero"`
	ClockOffset time.Duration `json:"clock_offset_ns,omitzero"`
}

func (c *Cluster) applyCondition(added *condition, duration time.Duration) error {
	c.logger.Printf("%+v for %v", *added, duration)
	err := c.updateConditions(func() { c.conditions = append(c.conditions, added) })
	time.Sleep(duration)
	return errors.Join(err, c.updateConditions(func() {
		c.conditions = slices.DeleteFunc(c.conditions, func(other *condition) bool { return other == added })
	}))
}

func (c *Cluster) updateConditions(update func()) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	update()
	content, err := json.Marshal(c.conditions)
	path := filepath.Join(c.directory, "emulation", "faults.json")
	err = errors.Join(err, os.WriteFile(path+".new", content, 0o600), os.Rename(path+".new", path))
	for _, node := range c.Nodes {
		node.requestReload()
	}
	return err
}

func (n *Node) requestReload() {
	select {
	case n.reloadRequests <- struct{}{}:
	default:
	}
}

// reloadConditions repeats each request until the node, which may be down or paused, has answered it.
func (n *Node) reloadConditions(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-n.reloadRequests:
			if _, err := n.callAdmin(http.MethodPost, "/v1/emulation/reload-faults", ""); err != nil {
				time.Sleep(5 * pollInterval)
				n.requestReload()
			}
		}
	}
}

func (n *Node) callAdmin(method, path, requestBody string) ([]byte, error) {
	request, err := http.NewRequest(method, n.AdminURL+path, strings.NewReader(requestBody))
	if err != nil {
		return nil, err
	}
	if n.adminToken != "" {
		request.Header.Set("Authorization", "Bearer "+n.adminToken)
	} else if cookie, err := os.ReadFile(filepath.Join(n.DataDirectory, "ADMIN_COOKIE")); err == nil {
		request.Header.Set("Authorization", "Bearer "+string(cookie))
	}
	reply, err := adminClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if reply.StatusCode >= http.StatusMultipleChoices {
		return nil, fmt.Errorf("%s %s at node %s: status %d: %s", method, path, n.Name, reply.StatusCode, body)
	}
	return body, err
}

package launcher

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/bivane/fabric/internal/node/admin"
)

const readinessTimeout = time.Second

// BuildBinary builds the bivane command into directory. The working directory must be in the module.
func BuildBinary(ctx context.Context, directory string) (string, error) {
	path, err := filepath.Abs(filepath.Join(directory, "bivane"))
	if err != nil {
		return "", err
	}
	if output, err := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/bivane/fabric/cmd/bivane").CombinedOutput(); err != nil {
		return "", fmt.Errorf("build the bivane command: %w\n%s", err, output)
	}
	return path, nil
}

// RunCommand runs the bivane command against a node that is ready, if possible a local one, and returns its output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	node := c.findReadyNode(ctx)
	if node == nil {
		return nil, errors.New("no node is ready")
	}
	command := exec.CommandContext(ctx, c.config.Binary, arguments...)
	command.Env = append(c.buildEnvironment(), "BIVANE_URL="+node.ClientURL, "BIVANE_ADMIN_URL="+node.AdminURL, "BIVANE_TOKEN="+c.token,
		"BIVANE_CA_FILE="+c.getCertificatePath("ca.crt"))
	var stderr bytes.Buffer
	command.Stderr, command.SysProcAttr = &stderr, BuildProcessAttributes()
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("bivane %s: %w: %s", strings.Join(arguments, " "), err, bytes.TrimSpace(stderr.Bytes()))
	}
	return output, nil
}

func (c *Cluster) findReadyNode(ctx context.Context) *Node {
	localNodes := c.filterNodes((*Node).isActive)
	remoteNodes := c.filterNodes(func(node *Node) bool { return !node.IsLocal })
	for _, node := range slices.Concat(localNodes, remoteNodes) {
		ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
		err := node.Admin().Call(ctx, http.MethodGet, admin.PathRouting, nil, nil)
		cancel()
		if err == nil {
			return node
		}
	}
	return nil
}

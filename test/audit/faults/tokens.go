package faults

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
)

// CreateTokenKey creates a key pair, and returns the flags with which AddNodeFlags makes the nodes require its tokens.
func (c *Cluster) CreateTokenKey() ([]string, error) {
	publicKeyFile := filepath.Join(c.directory, "token.pub")
	if _, err := c.runTokenCommand("keygen", "--public-key", publicKeyFile); err != nil {
		return nil, err
	}
	token, err := c.SignToken("")
	for _, node := range c.Nodes {
		node.adminToken = token
	}
	return []string{"--token-key-files", publicKeyFile}, err
}

// SignToken returns an admin token for all documents. An empty subject omits "sub".
func (c *Cluster) SignToken(subject string) (string, error) {
	arguments := []string{"--all", "--permissions", "admin", "--ttl", "20h"}
	if subject != "" {
		arguments = append(arguments, "--subject", subject)
	}
	return c.runTokenCommand(arguments...)
}

func (c *Cluster) runTokenCommand(arguments ...string) (string, error) {
	arguments = append(append([]string{"token"}, arguments...), "--key", filepath.Join(c.directory, "token.key"))
	output, err := exec.Command(c.dev.Path, arguments...).Output()
	if err != nil {
		return "", fmt.Errorf("bivane %v: %w", arguments, err)
	}
	return strings.TrimSpace(string(output)), nil
}

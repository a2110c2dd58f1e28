package dev

import (
	"encoding/json"
	"fmt"
	"io"
	"path/filepath"
	"text/tabwriter"

	"github.com/bivane/fabric/internal/harness/launcher"
)

// ManifestFileName is the file that appears in the directory when writes work.
const ManifestFileName = "cluster.json"

// Manifest describes a running development cluster.
type Manifest struct {
	DemoURL string         `json:"demo_url"`
	Nodes   []ManifestNode `json:"nodes"`
}

// ManifestNode describes one node of a Manifest.
type ManifestNode struct {
	Site          string   `json:"site"`
	Name          string   `json:"name"`
	FailureDomain string   `json:"failure_domain"`
	Labels        []string `json:"labels"`
	PID           int      `json:"pid"`
	ClientURL     string   `json:"client_url"`
	AdminURL      string   `json:"admin_url"`
	DataDirectory string   `json:"data_dir"`
	Argv          []string `json:"argv"`
}

func publishManifest(cluster *launcher.Cluster, demoURL, directory string, output io.Writer) error {
	manifest, path := Manifest{DemoURL: demoURL}, filepath.Join(directory, ManifestFileName)
	for _, node := range cluster.Nodes() {
		if node.IsRemoved() {
			continue
		}
		manifest.Nodes = append(manifest.Nodes, ManifestNode{
			Site: node.Site, Name: node.Name, FailureDomain: node.FailureDomain, Labels: node.GetLabels(), PID: node.PID(),
			ClientURL: node.ClientURL, AdminURL: node.AdminURL, DataDirectory: node.DataDirectory, Argv: node.Argv(),
		})
	}
	if err := writeJSON(path, manifest); err != nil {
		return err
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\nDemo: %s\n\nNODE\tFAILURE DOMAIN\tCLIENT URL\tADMIN URL\tPID\n", demoURL)
	for _, node := range manifest.Nodes {
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%d\n", node.Name, node.FailureDomain, node.ClientURL, node.AdminURL, node.PID)
	}
	fmt.Fprintf(table, "\nThe cluster is ready; %s lists its nodes. Ctrl-C stops it. Try:\n\n", path)
	curl := "curl"
	if cluster.TokenKey() != nil {
		fmt.Fprintf(table, "  export BIVANE_TOKEN=$(%s token --key %s --all --permissions admin)\n",
			filepath.Join(directory, "bin", "bivane"), filepath.Join(directory, tokenKeyFileName))
		curl = "curl --oauth2-bearer $BIVANE_TOKEN"
	}
	fmt.Fprintf(table, "  %s -d hello %s/v1/docs/notes/edits\n", curl, manifest.Nodes[0].ClientURL)
	fmt.Fprintf(table, "  %s %s/v1/docs/notes\n\n", curl, manifest.Nodes[len(manifest.Nodes)-1].ClientURL)
	return table.Flush()
}

func writeJSON(path string, value any) error {
	data, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return launcher.WriteFile(path, append(data, '\n'), 0o644)
}

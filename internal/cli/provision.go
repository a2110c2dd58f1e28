package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/provision"
	"github.com/bivane/fabric/internal/security/auth"
	"github.com/bivane/fabric/internal/security/pki"
)

type provisionFlags struct {
	output                                  provision.Output
	settingsFile, caDirectory, tokenKeyFile string
	json                                    bool
}

// provisionedNode is an element of the output of --json.
type provisionedNode struct {
	Name      string            `json:"name"`
	Site      string            `json:"site"`
	Host      string            `json:"host"`
	Directory string            `json:"directory"`
	Outcome   provision.Outcome `json:"outcome"`
}

func newProvisionCommand() *cobra.Command {
	f := &provisionFlags{}
	command := &cobra.Command{
		Use:   "provision INVENTORY",
		Short: "Write every node's certificate and configuration",
		Long: `Write a directory for each node of INVENTORY, to be copied to /etc/bivane on its machine. The first run also creates
the authority and the token key if they are missing. Later runs change only what differs, and renew the certificates
that expire within a year.

INVENTORY is a CSV file with the columns node, site and host, and any keys of the configuration:

  node,site,host,failure_domain
  paris-1,paris,paris-1.example.net,
  roubaix-1,roubaix,roubaix-1.example.net,paris`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error { return f.provisionNodes(command, arguments[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&f.settingsFile, "settings", "", "TOML file with the configuration keys that all nodes share")
	flags.StringVar(&f.output.Directory, "out", "nodes", "directory for the nodes' directories")
	flags.StringVar(&f.caDirectory, "ca-dir", cmp.Or(os.Getenv("BIVANE_CA_DIR"), defaultCertificateDirectory), "directory with ca.crt and ca.key (BIVANE_CA_DIR)")
	flags.StringVar(&f.tokenKeyFile, "token-public-key", "token.pub", "public keys that verify tokens")
	flags.BoolVar(&f.output.RenewsAll, "renew", false, "give every node a new certificate and key")
	flags.BoolVar(&f.json, "json", false, "print JSON")
	refuseEmptyFlags(flags, "settings", "out", "ca-dir", "token-public-key")
	return command
}

func (f *provisionFlags) provisionNodes(command *cobra.Command, inventoryFile string) error {
	machines, shared, err := f.readInventory(inventoryFile)
	if err != nil {
		return err
	}
	earlierNames, err := f.output.ListNodes()
	if err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	credentials, err := f.prepareCredentials(command, machines, len(earlierNames) == 0)
	for index := 0; err == nil && index < len(machines); index++ {
		if err = f.output.CheckChange(machines[index], credentials); err == nil && f.settingsFile == "" {
			err = f.output.CheckSharedKeys(machines[index])
		}
	}
	if err != nil {
		return err
	}
	if err := provision.CheckDomainCount(machines); err != nil {
		command.PrintErrf("Warning: %v.\n", err)
	}
	var nodes []provisionedNode
	for _, machine := range machines {
		outcome, err := f.output.WriteMachine(machine, credentials)
		if err != nil {
			return fmt.Errorf("node %q: %w", machine.Name, err)
		}
		nodes = append(nodes, provisionedNode{machine.Name, machine.Site, machine.Hosts[0], filepath.Join(f.output.Directory, machine.Name), outcome})
	}
	if err := f.output.RecordSharedKeys(shared); err != nil {
		return fmt.Errorf("--out: %w", err)
	}
	for _, name := range earlierNames {
		if !slices.ContainsFunc(nodes, func(node provisionedNode) bool { return node.Name == name }) {
			command.PrintErrf("Warning: node %q has left the inventory. Run `bivane node remove`, and then delete %s.\n", name, filepath.Join(f.output.Directory, name))
		}
	}
	return f.printNodes(command, nodes)
}

func (f *provisionFlags) readInventory(path string) (machines []*provision.Machine, shared config.Values, err error) {
	if f.settingsFile != "" {
		if shared, err = config.ReadValues(f.settingsFile); err != nil {
			return nil, nil, fmt.Errorf("--settings: %w", err)
		}
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	if machines, err = provision.ParseInventory(content, shared); err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	return machines, shared, nil
}

// prepareCredentials creates keys only in the first run. Later, new ones would lock every node or user out.
func (f *provisionFlags) prepareCredentials(command *cobra.Command, machines []*provision.Machine, isFirstRun bool) (credentials provision.Credentials, err error) {
	credentials = provision.Credentials{AuthorityFile: filepath.Join(f.caDirectory, "ca.crt"), TokenKeyFile: f.tokenKeyFile}
	if isFirstRun && checkAbsent(credentials.AuthorityFile) == nil {
		if err := pki.CreateAuthority(f.caDirectory); err != nil {
			return credentials, fmt.Errorf("--ca-dir: %w", err)
		}
		command.PrintErrf("Created the authority %s. Keep it, and copy it to no node.\n", filepath.Join(f.caDirectory, "ca.key"))
	}
	if credentials.Authority, err = pki.LoadAuthority(f.caDirectory); err != nil {
		return credentials, fmt.Errorf("--ca-dir: %w", err)
	}
	if !slices.ContainsFunc(machines, (*provision.Machine).NeedsTokenKey) {
		return credentials, nil
	}
	if isFirstRun && !command.Flags().Changed("token-public-key") && checkAbsent(f.tokenKeyFile) == nil {
		if err := auth.GenerateKeyPair(defaultTokenKeyFile, f.tokenKeyFile); errors.Is(err, fs.ErrExist) {
			return credentials, fmt.Errorf("%w; set --token-public-key to its public key", err)
		} else if err != nil {
			return credentials, err
		}
		command.PrintErrf("Created %s, which signs tokens. Give it to your backend, and copy it to no node.\n", defaultTokenKeyFile)
	}
	if _, err := auth.NewVerifier(auth.Config{KeyFiles: []string{f.tokenKeyFile}}); err != nil {
		return credentials, fmt.Errorf("--token-public-key: %w", err)
	}
	return credentials, nil
}

func (f *provisionFlags) printNodes(command *cobra.Command, nodes []provisionedNode) error {
	if f.json {
		return printJSON(command.OutOrStdout(), map[string]any{"nodes": nodes})
	}
	counts := map[provision.Outcome]int{}
	for _, node := range nodes {
		if counts[node.Outcome]++; node.Outcome != provision.OutcomeUnchanged {
			fmt.Fprintf(command.OutOrStdout(), "%s: %s\n", node.Directory, node.Outcome)
		}
	}
	_, err := fmt.Fprintf(command.OutOrStdout(), "%d nodes: %d created, %d renewed, %d reconfigured. Copy those to their machines, and restart the reconfigured ones.\n",
		len(nodes), counts[provision.OutcomeCreated], counts[provision.OutcomeRenewed], counts[provision.OutcomeReconfigured])
	return err
}

package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/security/pki"
)

const defaultCertificateDirectory = "certs"

func newCertCommand() *cobra.Command {
	command := newCommandGroup("cert", "Create and revoke the certificates with which nodes authenticate each other",
		newCertAuthorityCommand(), newCertNodeCommand(), newCertRevokeCommand(), newCertEndorseCommand())
	command.Example = "  bivane cert ca\n  bivane cert node --site paris --node paris-1"
	return command
}

func newCertAuthorityCommand() *cobra.Command {
	var directory string
	command := &cobra.Command{
		Use:   "ca",
		Short: "Create the cluster's certificate authority, valid for 10 years",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := pki.CreateAuthority(directory); errors.Is(err, fs.ErrExist) {
				return fmt.Errorf("%s already holds an authority, which is never overwritten; use another --dir", directory)
			} else if err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"Wrote %[1]s.crt and %[1]s.key. Copy only ca.crt to the nodes.\n", filepath.Join(directory, "ca"))
			return err
		},
	}
	command.Flags().StringVar(&directory, "dir", defaultCertificateDirectory, "directory for ca.crt and ca.key")
	return command
}

func newCertNodeCommand() *cobra.Command {
	var caDirectory, outputDirectory, site, node string
	var hosts []string
	command := &cobra.Command{
		Use:   "node",
		Short: "Issue a node's certificate, valid for 2 years",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			outputDirectory = cmp.Or(outputDirectory, caDirectory)
			if !command.Flags().Changed("host") {
				var err error
				if hosts, err = pki.ReadNodeHosts(caDirectory, node); err != nil && !errors.Is(err, fs.ErrNotExist) {
					return fmt.Errorf("read the hosts of the previous certificate: %w; or set --host", err)
				}
			}
			switch err := pki.IssueNodeCertificate(caDirectory, outputDirectory, site, node, hosts); {
			case errors.Is(err, fs.ErrNotExist):
				return fmt.Errorf("%w; run `bivane cert ca` first, or set --dir", err)
			case errors.Is(err, fs.ErrExist):
				return fmt.Errorf("%w; to renew a certificate, set --out to another directory", err)
			case err != nil:
				return err
			}
			usage := "It has no --host, so it cannot serve HTTPS."
			if len(hosts) > 0 {
				usage = "HTTPS clients accept it for " + strings.Join(hosts, ", ") + "."
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %[1]s.crt and %[1]s.key. %[2]s\n", filepath.Join(outputDirectory, node), usage)
			return err
		},
	}
	flags := command.Flags()
	flags.StringVar(&caDirectory, "dir", defaultCertificateDirectory, "directory that holds ca.crt and ca.key")
	flags.StringVar(&outputDirectory, "out", "", "directory for NODE.crt and NODE.key (default: --dir)")
	flags.StringVar(&site, "site", "", "name of the node's site (required)")
	flags.StringVar(&node, "node", "", "name of the node, unique in the cluster (required)")
	flags.StringSliceVar(&hosts, "host", nil,
		"DNS name or IP address for HTTPS clients to verify; repeatable (default: those of NODE.crt in --dir)")
	cobra.CheckErr(errors.Join(command.MarkFlagRequired("site"), command.MarkFlagRequired("node")))
	return command
}

package cli

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/bivane/fabric/internal/network/signing"
	"github.com/bivane/fabric/internal/node/admin"
	"github.com/bivane/fabric/internal/security/pki"
)

func newCertRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NODE",
		Short: "Lock a machine out of the cluster",
		Long: `Make every node refuse the certificates of NODE, and end its open connections. Its replicas are then rebuilt elsewhere.
Follow it with "bivane node remove --lost NODE" if the machine is gone, or admit the name again with --keep.`,
		Args: cobra.ExactArgs(1),
	}
	flags, key := addAdminFlags(command), addOperatorKeyFlag(command)
	command.Flags().StringVar(&key.directory, "dir", key.directory, "the same as --ca-dir")
	keptFile := command.Flags().String("keep", "", "certificate of NODE that stays valid, with those that are issued after it")
	isForced := command.Flags().Bool("force", false, "also if no node of that name has ever started")
	refuseEmptyFlags(command.Flags(), "keep")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		request := &admin.RevokeRequest{Node: arguments[0], Force: *isForced}
		client, err := flags.newClient()
		if err == nil && *keptFile != "" {
			request.KeptCertificate, err = encodeKeptCertificate(*keptFile, request.Node)
		}
		if err != nil {
			return err
		}
		call := signedCall{admin.PathRevokeCertificates, request, &request.Approval, expectEntry(signing.RevocationPrefix+request.Node, string(request.KeptCertificate))}
		if err := key.sendCommand(command.Context(), client, call, nil); err != nil {
			return err
		}
		revoked := "every certificate"
		if *keptFile != "" {
			revoked += " before " + *keptFile
		}
		_, err = fmt.Fprintf(command.OutOrStdout(), "Revoked %s of node %q.\n", revoked, request.Node)
		return err
	}
	return command
}

func encodeKeptCertificate(path, nodeName string) ([]byte, error) {
	certificate, err := pki.ReadCertificate(path)
	if err != nil {
		return nil, fmt.Errorf("--keep: %w", err)
	}
	if name := certificate.Subject.CommonName; name != nodeName {
		return nil, fmt.Errorf("--keep: %s is a certificate of %q, not of node %q", path, name, nodeName)
	}
	return signing.EncodeKeptCertificate(pki.DescribeCertificate(certificate)), nil
}

func newCertEndorseCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "endorse",
		Short: "Sign the cluster's removals and other state with a new authority",
		Long: `Sign the cluster state of the node at --admin-url, so that nodes which trust only the authority in --ca-dir accept it.
Run it before you remove an old authority from ca_file, and only at a node that you trust. It is safe to repeat.`,
		Args: cobra.NoArgs,
	}
	flags, key := addAdminFlags(command), addOperatorKeyFlag(command)
	command.Flags().StringVar(&key.directory, "dir", key.directory, "the same as --ca-dir")
	command.RunE = func(command *cobra.Command, _ []string) error {
		client, err := flags.newClient()
		if err == nil {
			err = key.endorseState(command, client, admin.PathEndorse, nil)
		}
		if err == nil {
			_, err = fmt.Fprintln(command.OutOrStdout(), "Endorsed the cluster state.")
		}
		return err
	}
	return command
}

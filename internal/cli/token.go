package cli

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"github.com/golang-jwt/jwt/v5"
	"github.com/spf13/cobra"

	"github.com/bivane/fabric/client/protocol"
	"github.com/bivane/fabric/internal/security/auth"
)

const defaultTokenKeyFile = "token.key"

type tokenFlags struct {
	keyFile, document, prefix string
	subject, issuer, audience string
	residency                 string
	permissions               []string
	lifetime                  time.Duration
	json, all, placement      bool
}

func newTokenCommand() *cobra.Command {
	f := &tokenFlags{}
	command := &cobra.Command{
		Use:   "token",
		Short: "Sign an access token",
		Example: `  bivane token keygen
  bivane token --document notes --permissions write
  bivane token --all --permissions admin --ttl 8h`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return f.printToken(command) },
	}
	flags := command.Flags()
	flags.StringVar(&f.keyFile, "key", defaultTokenKeyFile, "private key, as PKCS #8 PEM")
	flags.StringVar(&f.document, "document", "", "grant access to this document")
	flags.StringVar(&f.prefix, "prefix", "", "grant access to the documents under this prefix, such as team-7/")
	flags.BoolVar(&f.all, "all", false, "grant access to all documents; with admin or monitor, also to the admin port")
	flags.StringSliceVar(&f.permissions, "permissions", []string{string(auth.Read)},
		"read, write, snapshot, history or admin, which each include read; monitor, for metrics only")
	flags.DurationVar(&f.lifetime, "ttl", time.Hour, "time until the token expires; nodes refuse more than their max_token_lifetime, 24h by default, except for monitor")
	flags.StringVar(&f.subject, "subject", "", `the "sub" claim: the user who owns the token's edits and presence`)
	flags.StringVar(&f.issuer, "issuer", "", `the "iss" claim`)
	flags.StringVar(&f.audience, "audience", "", `the "aud" claim`)
	flags.StringVar(&f.residency, "residency", "", "keep the documents that the holder creates at the nodes with this label")
	flags.BoolVar(&f.placement, "placement", true, "let the holder's edits affect placement; use --placement=false for a bot")
	flags.BoolVar(&f.json, "json", false, "print JSON")
	command.MarkFlagsOneRequired("document", "prefix", "all")
	command.MarkFlagsMutuallyExclusive("document", "prefix", "all")
	refuseEmptyFlags(flags, "subject", "issuer", "audience", "residency")
	command.AddCommand(newTokenKeygenCommand())
	refuseConflictingFlags(command)
	return command
}

func (f *tokenFlags) buildClaims(isForDocument bool) (*auth.Claims, error) {
	if f.lifetime < time.Second {
		return nil, fmt.Errorf("--ttl is %v; it must be at least 1s", f.lifetime)
	}
	now := time.Now()
	claims := &auth.Claims{Prefix: &f.prefix, RegisteredClaims: jwt.RegisteredClaims{
		Subject: f.subject, Issuer: f.issuer, IssuedAt: jwt.NewNumericDate(now), ExpiresAt: jwt.NewNumericDate(now.Add(f.lifetime)),
	}}
	if isForDocument {
		if failure := protocol.ValidateDocumentID(f.document); failure != nil {
			return nil, failure
		}
		claims.Document, claims.Prefix = &f.document, nil
	} else if f.prefix == "" && !f.all {
		return nil, errors.New("--prefix is empty; to grant access to all documents, use --all")
	}
	if !f.placement {
		claims.Placement = &f.placement
	}
	if f.residency != "" {
		claims.Residency = &f.residency
	}
	if f.audience != "" {
		claims.Audience = jwt.ClaimStrings{f.audience}
	}
	for _, permission := range f.permissions {
		claims.Permissions = append(claims.Permissions, auth.Permission(permission))
	}
	return claims, nil
}

func (f *tokenFlags) printToken(command *cobra.Command) error {
	claims, err := f.buildClaims(command.Flags().Changed("document"))
	if err != nil {
		return err
	}
	key, err := auth.LoadPrivateKey(f.keyFile)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("--key: %w; `bivane token keygen` creates a key", err)
	} else if err != nil {
		return fmt.Errorf("--key: %w", err)
	}
	token, err := auth.SignToken(key, claims)
	if err != nil {
		return err
	}
	if f.json {
		return printJSON(command.OutOrStdout(), map[string]any{"token": token, "expires_at": claims.ExpiresAt.UTC()})
	}
	_, err = fmt.Fprintln(command.OutOrStdout(), token)
	return err
}

func newTokenKeygenCommand() *cobra.Command {
	var privateKeyFile, publicKeyFile string
	command := &cobra.Command{
		Use:   "keygen",
		Short: "Create an Ed25519 key pair for tokens",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := auth.GenerateKeyPair(privateKeyFile, publicKeyFile); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(),
				"%s signs tokens; keep it secret.\n%s verifies them; copy it to every node.\n", privateKeyFile, publicKeyFile)
			return err
		},
	}
	command.Flags().StringVar(&privateKeyFile, "key", defaultTokenKeyFile, "private key file to create")
	command.Flags().StringVar(&publicKeyFile, "public-key", "token.pub", "public key file to create")
	return command
}

package dev

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/pflag"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/security/auth"
)

const tokenKeyFileName, publicKeyFileName = "token.key", "token.pub"

// prepareTokenKey returns the key in options.Directory, which it creates if needed, or nil without options.RequiresTokens.
func prepareTokenKey(options Options) (ed25519.PrivateKey, error) {
	if !options.RequiresTokens {
		return nil, nil
	}
	path := filepath.Join(options.Directory, tokenKeyFileName)
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		publicPath := filepath.Join(options.Directory, publicKeyFileName)
		if err := errors.Join(os.MkdirAll(options.Directory, 0o755), os.RemoveAll(publicPath)); err != nil {
			return nil, err
		}
		if err := auth.GenerateKeyPair(path, publicPath); err != nil {
			return nil, err
		}
	}
	signer, err := auth.LoadPrivateKey(path)
	if err != nil {
		return nil, err
	}
	key, isSupported := signer.(ed25519.PrivateKey)
	if !isSupported {
		return nil, fmt.Errorf("%s is not an Ed25519 key", path)
	}
	return key, nil
}

// checkEnvironment names the variables that would configure a node, which the launcher does not pass on. It refuses
// the one whose user would take a cluster without tokens for one with them.
func checkEnvironment(output io.Writer) (err error) {
	keys := pflag.NewFlagSet("node", pflag.ContinueOnError)
	config.AddFlags(keys)
	keys.VisitAll(func(key *pflag.Flag) {
		switch name := config.EnvironmentPrefix + strings.ToUpper(strings.ReplaceAll(key.Name, "-", "_")); {
		case os.Getenv(name) == "" || strings.HasPrefix(key.Name, "log-"):
		case key.Name == "token-key-files":
			err = fmt.Errorf("%s has no effect on bivane dev; unset it, and pass --tokens, which uses the private key in DIR/%s", name, tokenKeyFileName)
		default:
			fmt.Fprintf(output, "Ignoring %s: bivane dev configures its nodes itself.\n", name)
		}
	})
	return err
}

// Package pemfile writes the key files of nodes, certificate authorities and token issuers.
package pemfile

import (
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"io/fs"
	"os"
)

// CreatePair writes key to privatePath as PKCS #8, and its certificate or public key to publicPath.
// If either file exists, it changes nothing and returns an error that wraps fs.ErrExist.
func CreatePair(privatePath string, key crypto.Signer, publicPath string, public *pem.Block) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := createFile(privatePath, 0o600, &pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}); err != nil {
		return err
	}
	if err := createFile(publicPath, 0o644, public); err != nil {
		return errors.Join(err, os.Remove(privatePath))
	}
	return nil
}

func createFile(path string, mode fs.FileMode, block *pem.Block) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if err != nil {
		return err
	}
	if err := errors.Join(pem.Encode(file, block), file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	return nil
}

// Package pemfile reads and writes the key files of nodes, certificate authorities and token issuers.
package pemfile

import (
	"bytes"
	"crypto"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"regexp"
)

// blockStart matches the first line of a block, unless it is commented out.
var blockStart = regexp.MustCompile(`(?m)^[^#\n]*-----BEGIN`)

// contentLine matches a line that is neither blank nor a comment.
var contentLine = regexp.MustCompile(`(?m)^\s*[^#\s]`)

// ErrEmpty is the error of a file that has only blank lines and comments.
var ErrEmpty = errors.New("no PEM block found: the file is empty")

// ReadFile returns the content of a file without a byte order mark, which would hide the first block from pem.Decode.
func ReadFile(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	return bytes.TrimPrefix(content, []byte("\ufeff")), err
}

// LoadKeyPair is tls.LoadX509KeyPair for files that may start with a byte order mark.
func LoadKeyPair(certificatePath, keyPath string) (tls.Certificate, error) {
	certificate, err := ReadFile(certificatePath)
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadFile(keyPath)
	if err != nil {
		return tls.Certificate{}, err
	}
	return tls.X509KeyPair(certificate, key)
}

// ReadBlocks returns the blocks of a file, at least one. It refuses a file with a malformed block,
// which pem.Decode would skip.
func ReadBlocks(path string) (blocks []*pem.Block, err error) {
	content, err := ReadFile(path)
	if err != nil {
		return nil, err
	}
	for block, rest := pem.Decode(content); block != nil; block, rest = pem.Decode(rest) {
		blocks = append(blocks, block)
	}
	if startCount := len(blockStart.FindAll(content, -1)); startCount > len(blocks) {
		return nil, fmt.Errorf("%s: %d of %d PEM blocks are truncated or malformed", path, startCount-len(blocks), startCount)
	}
	if !contentLine.Match(content) {
		return nil, fmt.Errorf("%s: %w", path, ErrEmpty)
	}
	if len(blocks) == 0 {
		return nil, fmt.Errorf("%s: no PEM block found", path)
	}
	return blocks, nil
}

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

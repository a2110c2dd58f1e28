package auth

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rsa"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/internal/security/pemfile"
)

const minRSABits = 2048

var errUnsupportedKey = errors.New("the key is not Ed25519, ECDSA P-256, or RSA of at least 2048 bits")

// publicKey is the method set that the standard library's public keys share.
type publicKey interface {
	Equal(crypto.PublicKey) bool
}

// selectMethod returns the only signing method that is accepted for key.
func selectMethod(key crypto.PublicKey) (jwt.SigningMethod, error) {
	switch key := key.(type) {
	case ed25519.PublicKey:
		return jwt.SigningMethodEdDSA, nil
	case *ecdsa.PublicKey:
		if key.Curve == elliptic.P256() {
			return jwt.SigningMethodES256, nil
		}
	case *rsa.PublicKey:
		if key.N.BitLen() >= minRSABits {
			return jwt.SigningMethodRS256, nil
		}
	}
	return nil, errUnsupportedKey
}

// GenerateKeyPair writes a new Ed25519 key pair as PEM files. It never overwrites a file.
func GenerateKeyPair(privateKeyFile, publicKeyFile string) error {
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	encoded, err := x509.MarshalPKIXPublicKey(public)
	if err != nil {
		return err
	}
	return pemfile.CreatePair(privateKeyFile, private, publicKeyFile, &pem.Block{Type: "PUBLIC KEY", Bytes: encoded})
}

// LoadPrivateKey reads a PKCS #8 PEM file.
func LoadPrivateKey(path string) (crypto.Signer, error) {
	blocks, err := pemfile.ReadBlocks(path)
	if err != nil {
		return nil, err
	}
	if blocks[0].Type != "PRIVATE KEY" {
		return nil, fmt.Errorf(`%s: the PEM type is %q; expected "PRIVATE KEY" (unencrypted PKCS #8)`, path, blocks[0].Type)
	}
	key, err := x509.ParsePKCS8PrivateKey(blocks[0].Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s: %w", path, errUnsupportedKey)
	}
	return signer, nil
}

func loadPublicKeys(path string) (keys []publicKey, err error) {
	blocks, err := pemfile.ReadBlocks(path)
	if err != nil {
		return nil, err
	}
	for _, block := range blocks {
		key, err := parsePublicKey(block)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		keys = append(keys, key)
	}
	return keys, nil
}

func parsePublicKey(block *pem.Block) (publicKey, error) {
	if strings.Contains(block.Type, "PRIVATE") {
		return nil, errors.New("the file holds a private key; a node takes only public keys")
	}
	if block.Type != "PUBLIC KEY" {
		return nil, fmt.Errorf(`the PEM type is %q; expected "PUBLIC KEY"`, block.Type)
	}
	key, err := x509.ParsePKIXPublicKey(block.Bytes)
	if err != nil {
		return nil, err
	}
	if _, err := selectMethod(key); err != nil {
		return nil, err
	}
	return key.(publicKey), nil
}

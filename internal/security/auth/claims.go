package auth

import (
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"

	"github.com/bivane/fabric/client/protocol"
)

const (
	// prefixSeparators are the characters with which an issuer can end a prefix to mark its boundary.
	prefixSeparators = " !\"#$%&'()*+,-./:;<=>?@[\\]^_`{|}~"
	// maxExpirySeconds is in the year 5138. Every time since 1973 exceeds it if it is given in milliseconds.
	maxExpirySeconds = 1e11
)

// Claims is the payload of a token. It has exactly one of Document and Prefix.
type Claims struct {
	jwt.RegisteredClaims
	Document *string `json:"document,omitempty"`
	// Prefix covers the documents whose ID starts with it, up to a boundary. The empty prefix covers all.
	Prefix      *string      `json:"prefix,omitempty"`
	Permissions []Permission `json:"permissions"`
	// Placement is false for a bot, whose edits do not take a document away from people.
	Placement *bool `json:"placement,omitempty"`
	// Residency is the label of the documents that the token creates.
	Residency *string `json:"residency,omitempty"`
}

// Validate implements jwt.ClaimsValidator.
func (c *Claims) Validate() error {
	if (c.Document == nil) == (c.Prefix == nil) {
		return errors.New(`exactly one of "document" and "prefix" is required`)
	}
	if len(c.Subject) > protocol.MaxIDBytes {
		return fmt.Errorf(`"sub" has %d bytes; the limit is %d`, len(c.Subject), protocol.MaxIDBytes)
	}
	if c.Residency != nil {
		if failure := protocol.ValidateLabel(*c.Residency); failure != nil {
			return errors.New(failure.Message)
		}
	}
	if len(c.Permissions) == 0 {
		return errors.New(`"permissions" is empty`)
	}
	for _, permission := range c.Permissions {
		if !slices.Contains([]Permission{Read, Write, Snapshot, History, Admin, Monitor}, permission) {
			return fmt.Errorf("permission %.32q is not read, write, snapshot, history, admin or monitor", permission)
		}
	}
	return nil
}

// UnmarshalJSON matches claim names exactly, as RFC 7519 requires. encoding/json alone would let an
// unrelated claim such as "Prefix" replace "prefix".
func (c *Claims) UnmarshalJSON(data []byte) error {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(data, &values); err != nil {
		return err
	}
	var expirySeconds float64
	for _, claim := range []struct {
		name  string
		field any
	}{
		{"iss", &c.Issuer}, {"sub", &c.Subject}, {"aud", &c.Audience},
		{"exp", &expirySeconds}, {"exp", &c.ExpiresAt}, {"nbf", &c.NotBefore},
		{"document", &c.Document}, {"prefix", &c.Prefix}, {"permissions", &c.Permissions}, {"placement", &c.Placement},
		{"residency", &c.Residency},
	} {
		if value, found := values[claim.name]; found {
			if err := json.Unmarshal(value, claim.field); err != nil {
				return fmt.Errorf("%q: %w", claim.name, err)
			}
		}
	}
	// An "iat" that is not in seconds counts as missing, so that every revocation applies.
	if json.Unmarshal(values["iat"], &c.IssuedAt) != nil || c.IssuedAt != nil && c.IssuedAt.Unix() > maxExpirySeconds {
		c.IssuedAt = nil
	}
	if _, found := values["aud"]; found && c.Audience == nil {
		c.Audience = jwt.ClaimStrings{} // An empty audience includes no node.
	}
	if expirySeconds > maxExpirySeconds {
		return fmt.Errorf(`"exp" is %g; it must count seconds since 1970, not milliseconds`, expirySeconds)
	}
	return nil
}

func (c *Claims) coversDocument(documentID string) bool {
	if c.Document != nil {
		return *c.Document == documentID
	}
	return PrefixCovers(*c.Prefix, documentID)
}

// PrefixCovers keeps a prefix from ending inside a name: "team-7" covers "team-7" and "team-7/x",
// and not "team-70/x".
func PrefixCovers(prefix, documentID string) bool {
	rest, found := strings.CutPrefix(documentID, prefix)
	return found && (prefix == "" || rest == "" || rest[0] == '/' || strings.Contains(prefixSeparators, prefix[len(prefix)-1:]))
}

package admin

import (
	"crypto/rand"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"sync/atomic"
)

const (
	// CookieFileName in data_dir holds the bearer token that a node without token keys requires for commands that
	// change state. Such a node may have missed that its cluster now requires tokens, so it trusts only callers
	// that can read its data.
	CookieFileName = "ADMIN_COOKIE"
	// HeaderDataDirectory has the percent-encoded data_dir in the refusal of a command that lacks the cookie.
	HeaderDataDirectory = "Bivane-Data-Dir"

	cookiePrefix   = "bivane-cookie-"
	maxCookieBytes = 256
)

// cookiePattern keeps a client from sending any other file to a server that has named it.
var cookiePattern = regexp.MustCompile("^" + cookiePrefix + "[A-Z2-7]{26,}$")

func readCookie(dataDirectory string) (string, error) {
	file, err := os.Open(filepath.Join(dataDirectory, CookieFileName))
	if err != nil {
		return "", err
	}
	defer file.Close()
	cookie, err := io.ReadAll(io.LimitReader(file, maxCookieBytes))
	if err == nil && !cookiePattern.Match(cookie) {
		err = fmt.Errorf("%s holds no cookie", file.Name())
	}
	return string(cookie), err
}

// LoadCookie returns the cookie in dataDirectory, and first replaces a missing or damaged one.
func LoadCookie(dataDirectory string) (string, error) {
	if cookie, err := readCookie(dataDirectory); err == nil {
		return cookie, nil
	}
	cookie := cookiePrefix + rand.Text()
	return cookie, os.WriteFile(filepath.Join(dataDirectory, CookieFileName), []byte(cookie), 0o600)
}

// CookieCache holds the cookie that a Client has read. Its zero value is empty.
type CookieCache struct{ cookie atomic.Pointer[string] }

// readRequestedCookie returns the cookie for which refusal asks, or "" if it asks for none. Only a server on
// this machine can own one of its files.
func readRequestedCookie(refusal *http.Response) (string, error) {
	dataDirectory, err := url.PathUnescape(refusal.Header.Get(HeaderDataDirectory))
	if host := refusal.Request.URL.Hostname(); err != nil || dataDirectory == "" || host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return "", err
	}
	return readCookie(dataDirectory)
}

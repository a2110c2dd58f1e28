package config

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"os"
	"strconv"
	"strings"
)

// IsLoopback reports whether host names only this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func isWildcard(host string) bool { return host == "" || net.ParseIP(host).IsUnspecified() }

func getHost(address string) string {
	host, _, _ := net.SplitHostPort(address)
	return host
}

func checkListenAddress(address string) error {
	_, portText, splitError := net.SplitHostPort(address)
	if port, err := strconv.ParseUint(portText, 10, 16); splitError != nil || err != nil || port == 0 {
		return fmt.Errorf("expected HOST:PORT with a port from 1 to 65535, got %q", address)
	}
	return nil
}

// checkDistinctPorts leaves a malformed address to checkListenAddress.
func checkDistinctPorts(first, second string) error {
	firstHost, firstPort, _ := net.SplitHostPort(first)
	secondHost, secondPort, _ := net.SplitHostPort(second)
	if firstPort == secondPort && firstPort != "" && firstPort != "0" && (firstHost == secondHost || isWildcard(firstHost) || isWildcard(secondHost)) {
		return fmt.Errorf("%q and %q are the same port", first, second)
	}
	return nil
}

func checkDialAddress(address string) error {
	if err := checkListenAddress(address); err != nil || !isWildcard(getHost(address)) {
		return err
	}
	return fmt.Errorf("%q has no host that another node can dial", address)
}

// checkHTTPListenAddress takes an advertisedURL with HTTPS to mean that a proxy terminates TLS.
func (c *Config) checkHTTPListenAddress(address, advertisedURL string) error {
	switch err := checkListenAddress(address); {
	case err != nil || IsLoopback(getHost(address)):
		return err
	case len(c.TokenKeyFiles) == 0:
		return fmt.Errorf("%q is not a loopback address, so it needs authentication: set token_key_files", address)
	case !c.HasClientTLS() && !strings.HasPrefix(advertisedURL, "https://") && !c.AllowPlainHTTP:
		return fmt.Errorf("%q is not a loopback address, so its tokens need encryption: set tls_cert_file, "+
			"or set allow_plain_http if a proxy or the network encrypts them", address)
	default:
		return nil
	}
}

func checkURL(text string) error {
	if text == "" {
		return nil
	}
	parsed, err := url.Parse(text)
	if err != nil || parsed.Scheme != "http" && parsed.Scheme != "https" || isWildcard(parsed.Hostname()) ||
		parsed.User != nil || strings.ContainsAny(text, "?#") {
		return fmt.Errorf("expected a URL such as https://HOST:PORT, got %q", text)
	}
	return nil
}

func (c *Config) deriveAdvertisedAddresses() error {
	hostname, err := os.Hostname()
	if err != nil {
		return err
	}
	c.PeerAdvertise = cmp.Or(c.PeerAdvertise, replaceWildcard(c.PeerListen, hostname))
	host := getHost(c.PeerAdvertise)
	c.ClientAdvertise = cmp.Or(strings.TrimSuffix(c.ClientAdvertise, "/"),
		formatURL(c.HasClientTLS(), replaceWildcard(c.ClientListen, host)))
	c.AdminAdvertise = cmp.Or(strings.TrimSuffix(c.AdminAdvertise, "/"), formatURL(c.HasAdminTLS(), replaceWildcard(c.AdminListen, host)))
	return nil
}

// HasClientTLS reports whether the client port serves HTTPS.
func (c *Config) HasClientTLS() bool { return c.TLSCertFile != "" }

// HasAdminTLS reports whether the admin port serves HTTPS. A certificate rarely names loopback.
func (c *Config) HasAdminTLS() bool { return c.HasClientTLS() && !IsLoopback(getHost(c.AdminListen)) }

func formatURL(hasTLS bool, address string) string {
	if hasTLS {
		return "https://" + address
	}
	return "http://" + address
}

func replaceWildcard(address, replacement string) string {
	if host, port, _ := net.SplitHostPort(address); isWildcard(host) {
		return net.JoinHostPort(replacement, port)
	}
	return address
}

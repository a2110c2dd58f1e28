package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"
)

const minimalFile = `data_dir = "data"
ca_file = "/etc/ca.crt"
cert_file = "node.crt"
key_file = "node.key"
`

func loadText(t *testing.T, text string, arguments ...string) (*Config, error) {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	AddFlags(flags)
	require.NoError(t, flags.Parse(arguments))
	return Load(path, flags)
}

func TestFlagsOverrideEnvironmentWhichOverridesFile(t *testing.T) {
	t.Setenv("BIVANE_CACHE_MB", "64")
	t.Setenv("BIVANE_STOP_TIMEOUT", "2s")
	t.Setenv("BIVANE_SEEDS", "b:1, c:2")
	t.Setenv("BIVANE_TOKEN", "a variable of another command")
	config, err := loadText(t, minimalFile+"cache_mb = 16\nstop_timeout = '1s'\nreplicas = 5\nseeds = ['a:1']\nallowed_origins = ['a']",
		"--cache-mb=128", "--key-file=other.key", "--allowed-origins=http://b,http://c")
	require.NoError(t, err)
	require.Equal(t, 128, config.CacheMB)
	require.Equal(t, 2*time.Second, config.StopTimeout)
	require.Equal(t, 5, config.Replicas)
	require.Equal(t, []string{"b:1", "c:2"}, config.Seeds)
	require.Equal(t, []string{"http://b", "http://c"}, config.AllowedOrigins)
	require.FileExists(t, filepath.Join(filepath.Dir(config.DataDirectory), "node.toml"))
	require.Equal(t, []string{"/etc/ca.crt", "other.key"}, []string{config.CAFile, config.KeyFile})
}

func TestAdvertisedAddressesFollowListenAddresses(t *testing.T) {
	example, err := os.ReadFile("../../../deploy/node.toml")
	require.NoError(t, err)
	config, err := loadText(t, string(example), "--peer-listen=[2001:db8::1]:9000")
	require.NoError(t, err)
	require.Equal(t, "[2001:db8::1]:9000", config.PeerAdvertise)
	require.Equal(t, "https://[2001:db8::1]:7400", config.ClientAdvertise)
	require.Equal(t, "http://127.0.0.1:7402", config.AdminAdvertise)
}

func TestFilesFromWindowsEditorsLoad(t *testing.T) {
	text := strings.ReplaceAll(minimalFile+`failure_domain = "são-paulo"`, "\n", "\r\n")
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(text)
	require.NoError(t, err)
	for _, variant := range []string{text, "\ufeff" + text, utf16} {
		config, err := loadText(t, variant)
		require.NoError(t, err)
		require.Equal(t, "são-paulo", config.FailureDomain)
	}
}

func TestErrorsNameKeyAndCause(t *testing.T) {
	for line, expected := range map[string]string{
		`replica = 3`:                   `unknown key "replica"`,
		`Cache-MB = 64`:                 `the key is spelled cache_mb`,
		`replicas = 4`:                  `replicas: expected one of [3 5], got 4`,
		`replicas = "three"`:            `replicas: expected an integer, got "three"`,
		`cache_mb = 0`:                  `cache_mb: expected 8 to`,
		`max_replicas = 0`:              `max_replicas: expected 1 to`,
		`allowed_origins = ["app"]`:     `allowed_origins: "app" must be`,
		`allowed_origins = ["*"]`:       `allowed_origins: "*" requires authentication`,
		`stop_timeout = 20`:             `stop_timeout: expected a duration`,
		`seeds = "a:1"`:                 `seeds: expected an array of strings`,
		`seeds = ["paris"]`:             `seeds: expected HOST:PORT`,
		`seeds = ["http://paris:7401"]`: `seeds: expected HOST:PORT`,
		`peer_advertise = "0.0.0.0:1"`:  `peer_advertise: "0.0.0.0:1" has no host`,
		`client_listen = ":7400"`:       `client_listen: ":7400" is not a loopback address, so it needs authentication`,
		`admin_listen = "192.0.2.1:1"`:  `admin_listen: "192.0.2.1:1" is not a loopback address`,
		`client_advertise = "a:7400"`:   `client_advertise: expected a URL`,
		`tls_cert_file = "a.crt"`:       `tls_cert_file, tls_key_file: set both`,
		`placement = "central"`:         `central_site: a value is required`,
		`peer_listen = ":7402"`:         `peer_listen, admin_listen: ":7402" and "127.0.0.1:7402" are the same port`,
		`log_level = debug`:             `line 5, column 13`,
		`data_dir = "other"`:            `data_dir is already defined`,
	} {
		_, err := loadText(t, minimalFile+line)
		require.ErrorContains(t, err, expected, line)
	}
	_, err := loadText(t, "")
	require.ErrorContains(t, err, "data_dir: a value is required\nca_file: a value is required")
}

func TestTokensNeedEncryptionOffLoopback(t *testing.T) {
	for _, port := range []string{"client", "admin"} {
		text := minimalFile + "token_key_files = ['token.pub']\n" + port + "_listen = ':9000'\n"
		_, err := loadText(t, text)
		require.ErrorContains(t, err, port+`_listen: ":9000" is not a loopback address, so its tokens need encryption`)
		for _, line := range []string{"tls_cert_file = 'a'\ntls_key_file = 'b'", port + "_advertise = 'https://proxy'", "allow_plain_http = true"} {
			_, err = loadText(t, text+line)
			require.NoError(t, err, line)
		}
	}
}

func TestEveryKeyIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../../../docs/reference/configuration.md")
	require.NoError(t, err)
	new(Config).bindKeys().VisitAll(func(key *pflag.Flag) {
		require.True(t, strings.Contains(string(page), "`"+formatKey(key.Name)+"`"), key.Name)
	})
}

func TestDefaultCacheGrowsWithTheMemoryBudget(t *testing.T) {
	for settings, expectedMB := range map[string]int{"": 16, "memory_mb = 512": 16, "memory_mb = 3072": 144, "memory_mb = 3072\ncache_mb = 16": 16} {
		config, err := loadText(t, minimalFile+settings)
		require.NoError(t, err)
		require.Equal(t, expectedMB, config.CacheMB, settings)
	}
}

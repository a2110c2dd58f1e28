package config

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// EnvironmentPrefix starts the name of each environment variable that overrides a key.
const EnvironmentPrefix = "BIVANE_"

// expectedValues describes each flag type in error messages.
var expectedValues = map[string]string{
	"string":      "a string",
	"stringSlice": "an array of strings",
	"bool":        "true or false",
	"int":         "an integer",
	"duration":    `a duration such as "20s"`,
}

// The default cache_mb grows by 1/cacheDivisor of memory_mb above its default, since the indexes of a large store need room.
const cacheDivisor = 16

// Load returns the validated configuration. The flags from AddFlags override the environment, which
// overrides the TOML file at path, if any. Relative paths in the file start at its directory.
func Load(path string, flags *pflag.FlagSet) (*Config, error) {
	config := &Config{Reload: func() (*Config, error) { return Load(path, flags) }}
	keys := config.bindKeys()
	defaultCacheMB := config.CacheMB
	config.CacheMB = math.MinInt // It keeps this value unless a source sets it.
	if path != "" {
		if err := applyFile(keys, path); err != nil {
			return nil, fmt.Errorf("config file %s: %w", path, err)
		}
		for _, field := range config.listPaths() {
			if *field != "" && !filepath.IsAbs(*field) {
				*field = filepath.Join(filepath.Dir(path), *field)
			}
		}
	}
	var err error
	configuredCAFile := config.CAFile
	keys.VisitAll(func(key *pflag.Flag) { err = errors.Join(err, applyOverride(key, flags.Lookup(key.Name))) })
	if err != nil {
		return nil, err
	}
	if configuredCAFile != "" && configuredCAFile != config.CAFile && !flags.Changed("ca-file") {
		// Commands on the same machine read BIVANE_CA_FILE as an authority for HTTPS, which must not admit peers.
		config.CAFile, config.FallbackCAFile = configuredCAFile, config.CAFile
	}
	if config.CacheMB == math.MinInt {
		config.CacheMB = defaultCacheMB + max(0, config.MemoryMB-defaultMemoryMB)/cacheDivisor
	}
	if err := config.validateKeys(); err != nil {
		return nil, err
	}
	return config, config.deriveAdvertisedAddresses()
}

func formatKey(flagName string) string { return strings.ReplaceAll(flagName, "-", "_") }

func applyFile(keys *pflag.FlagSet, path string) error {
	values, err := readFile(path)
	if err != nil {
		return err
	}
	return applyValues(keys, values)
}

func readFile(path string) (values Values, err error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, errors.Unwrap(err)
	}
	if data, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), data); err != nil {
		return nil, err
	}
	err = toml.Unmarshal(data, &values)
	if syntaxError, found := errors.AsType[*toml.DecodeError](err); found {
		line, column := syntaxError.Position()
		return nil, fmt.Errorf("line %d, column %d: %w\n%s", line, column, err, syntaxError.String())
	}
	return values, err
}

func applyValues(keys *pflag.FlagSet, values Values) (err error) {
	for _, name := range slices.Sorted(maps.Keys(values)) {
		key := keys.Lookup(strings.ToLower(strings.ReplaceAll(name, "_", "-")))
		switch {
		case key == nil:
			err = errors.Join(err, fmt.Errorf("unknown key %q; bivane node --help lists the keys", name))
		case formatKey(key.Name) != name:
			err = errors.Join(err, fmt.Errorf("unknown key %q; the key is spelled %s", name, formatKey(key.Name)))
		case !applyFileValue(key, values[name]):
			err = errors.Join(err, fmt.Errorf("%s: expected %s, got %#v", name, expectedValues[key.Value.Type()], values[name]))
		}
	}
	return err
}

// applyFileValue reports whether value has the type of key.
func applyFileValue(key *pflag.Flag, value any) bool {
	list, isList := key.Value.(pflag.SliceValue)
	switch value := value.(type) {
	case string:
		return !isList && key.Value.Set(value) == nil
	case bool:
		return key.Value.Type() == "bool" && key.Value.Set(fmt.Sprint(value)) == nil
	case int64:
		return key.Value.Type() == "int" && key.Value.Set(fmt.Sprint(value)) == nil
	case []any:
		var texts []string
		for _, element := range value {
			if text, isText := element.(string); isText {
				texts = append(texts, text)
			}
		}
		return isList && len(texts) == len(value) && list.Replace(texts) == nil
	default:
		return false
	}
}

// applyOverride sets key from flag if that was given, or else from the environment.
func applyOverride(key, flag *pflag.Flag) error {
	list, isList := key.Value.(pflag.SliceValue)
	variable := EnvironmentPrefix + strings.ToUpper(formatKey(key.Name))
	switch text := os.Getenv(variable); {
	case flag.Changed && isList:
		return list.Replace(flag.Value.(pflag.SliceValue).GetSlice())
	case flag.Changed:
		return key.Value.Set(flag.Value.String())
	case text != "" && isList:
		elements := strings.Split(text, ",")
		for index, element := range elements {
			elements[index] = strings.TrimSpace(element)
		}
		return list.Replace(elements)
	case text != "" && key.Value.Set(text) != nil:
		return fmt.Errorf("%s: expected %s, got %q", variable, expectedValues[key.Value.Type()], text)
	default:
		return nil
	}
}

package config

import (
	"fmt"
	"strconv"
	"strings"
	"unicode"
)

// Values is the content of a configuration file, in the types that TOML decodes to.
type Values map[string]any

// ReadValues reads a file that may lack required keys.
func ReadValues(path string) (Values, error) {
	values, err := readFile(path)
	if err == nil {
		err = applyValues(new(Config).bindKeys(), values)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return values, nil
}

// Validate returns the configuration of a node with these values and no overrides. It reads none of the files that they name.
func (v Values) Validate() (*Config, error) {
	config := &Config{isForOtherMachine: true}
	if err := applyValues(config.bindKeys(), v); err != nil {
		return nil, err
	}
	return config, config.validateKeys()
}

// IsKey reports whether a configuration file may have key.
func IsKey(key string) bool {
	return !strings.Contains(key, "-") && new(Config).bindKeys().Lookup(strings.ReplaceAll(key, "_", "-")) != nil
}

// SetText sets a key that IsKey accepts, from a cell of a table.
func (v Values) SetText(key, text string) (err error) {
	valueType := new(Config).bindKeys().Lookup(strings.ReplaceAll(key, "_", "-")).Value.Type()
	switch valueType {
	case "int":
		// Data frames write the integers of a column with empty cells as 2048.0.
		v[key], err = strconv.ParseInt(strings.TrimSuffix(text, ".0"), 10, 64)
	case "bool":
		v[key], err = strconv.ParseBool(text)
	case "stringSlice":
		v.SetList(key, SplitList(text)...)
	default:
		v[key] = text
	}
	if err != nil {
		return fmt.Errorf("%s: expected %s, got %q", key, expectedValues[valueType], text)
	}
	return nil
}

// SetList sets key to an array of strings.
func (v Values) SetList(key string, elements ...string) {
	list := []any{}
	for _, element := range elements {
		list = append(list, element)
	}
	v[key] = list
}

// SplitList returns the elements of a cell, which spaces, commas or semicolons separate.
func SplitList(text string) []string {
	return strings.FieldsFunc(text, func(character rune) bool { return unicode.IsSpace(character) || character == ',' || character == ';' })
}

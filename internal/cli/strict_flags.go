package cli

import (
	"errors"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// checkedValue is a flag's value whose text must first pass check.
type checkedValue struct {
	pflag.Value
	check func(text string) error
}

func (v checkedValue) Set(text string) error {
	if err := v.check(text); err != nil {
		return err
	}
	return v.Value.Set(text)
}

// refuseEmptyFlags keeps an unset shell variable from selecting the default of the flags with names.
func refuseEmptyFlags(flags *pflag.FlagSet, names ...string) {
	for _, name := range names {
		flag := flags.Lookup(name)
		flag.Value = checkedValue{flag.Value, func(text string) error {
			if text == "" {
				return errors.New("it must not be empty")
			}
			return nil
		}}
	}
}

// refuseConflictingFlags makes command and its subcommands refuse a second, different value for a flag
// that holds one. By default the last value would silently win.
func refuseConflictingFlags(command *cobra.Command) {
	command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
		if _, isList := flag.Value.(pflag.SliceValue); isList {
			return
		}
		var previous string
		flag.Value = checkedValue{flag.Value, func(text string) error {
			if flag.Changed && text != previous {
				return errors.New("the flag already has another value")
			}
			previous = text
			return nil
		}}
	})
	for _, subcommand := range command.Commands() {
		refuseConflictingFlags(subcommand)
	}
}

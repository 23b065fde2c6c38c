package command

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/urfave/cli/v3"
	"go.yaml.in/yaml/v3"

	"mumble.social/mumble/internal/platform/textfile"
)

const configFlagName = "config"

func newConfigFlag() cli.Flag {
	return &cli.StringFlag{Name: configFlagName, Usage: "YAML `FILE` that maps flag names to values; the command line and the environment override it"}
}

// applyConfigFile sets each flag that the file of --config names, unless the command line or the environment has set it.
func applyConfigFile(command *cli.Command) error {
	path := command.String(configFlagName)
	if path == "" {
		return nil
	}
	content, err := textfile.Read(path)
	if err == nil {
		err = applyConfig(command, content)
	}
	if err != nil {
		return newUsageError("--config=%s: %w", path, err)
	}
	return nil
}

func applyConfig(command *cli.Command, content []byte) error {
	var settings map[string]yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	if err := decoder.Decode(&settings); err != nil && err != io.EOF {
		return err
	}
	if decoder.Decode(new(yaml.Node)) != io.EOF {
		return errors.New("the file has more than one YAML document")
	}
	for name, value := range settings {
		if err := applySetting(command, name, &value); err != nil {
			return fmt.Errorf("line %d: %s: %w", value.Line, name, err)
		}
	}
	return nil
}

func applySetting(command *cli.Command, name string, value *yaml.Node) error {
	index := slices.IndexFunc(command.Flags, func(flag cli.Flag) bool { return flag.Names()[0] == name })
	if index < 0 || name == configFlagName {
		return fmt.Errorf("`%s` has no such setting; the most similar is %s", command.FullName(), cli.SuggestFlag(command.Flags, name, true))
	}
	elements := []*yaml.Node{value}
	if value.Kind == yaml.SequenceNode {
		if !command.Flags[index].(cli.DocGenerationMultiValueFlag).IsMultiValueFlag() {
			return errors.New("got a list, expected one value")
		}
		elements = value.Content
	}
	isOverridden := command.IsSet(name)
	for _, element := range elements {
		if element.Kind != yaml.ScalarNode || element.Tag == "!!null" {
			return errors.New("expected a string, a number, true or false")
		}
		if strings.HasPrefix(element.Value, "~/") {
			return fmt.Errorf("no shell expands the ~ of %q in this file; write the full path", element.Value)
		}
		if isOverridden {
			continue
		}
		if err := command.Set(name, element.Value); err != nil {
			if _, isBool := command.Flags[index].(*cli.BoolFlag); isBool {
				return fmt.Errorf("got %q, expected true or false", element.Value)
			}
			return err
		}
	}
	return nil
}

package app

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Factory creates apps of one kind from the value of an --app flag.
type Factory struct {
	Name string
	// OptionNames lists the options that New reads. Every factory also has "name".
	OptionNames []string
	// New returns an app that has the given name. It may be called several times for one view.
	New func(name string, options Options) (App, error)
}

// Options holds the values of each option, in order.
type Options map[string][]string

// Get returns the last value of an option, or defaultValue.
func (o Options) Get(name, defaultValue string) string {
	if values := o[name]; len(values) > 0 {
		return values[len(values)-1]
	}
	return defaultValue
}

// Create returns the app that a specification selects: a factory's name, and then any number of
// ":option=value". The app's name is that of the factory, unless the "name" option sets another.
func Create(specification string, factories []Factory) (App, error) {
	parts := strings.Split(strings.TrimSpace(specification), ":")
	index := slices.IndexFunc(factories, func(factory Factory) bool { return factory.Name == parts[0] })
	if index < 0 {
		var names []string
		for _, factory := range factories {
			names = append(names, factory.Name)
		}
		return App{}, fmt.Errorf("unknown app %q, expected one of %s", parts[0], strings.Join(names, ", "))
	}
	factory, options := factories[index], Options{}
	optionNames := append([]string{"name"}, factory.OptionNames...)
	for _, part := range parts[1:] {
		name, value, _ := strings.Cut(part, "=")
		if value == "" || !slices.Contains(optionNames, name) {
			return App{}, fmt.Errorf("app %s has the option %q, expected OPTION=VALUE with one of %s", factory.Name, part, strings.Join(optionNames, ", "))
		}
		options[name] = append(options[name], value)
	}
	created, err := factory.New(options.Get("name", factory.Name), options)
	if err != nil {
		return App{}, fmt.Errorf("app %s: %w", factory.Name, err)
	}
	return created, nil
}

// String returns the options in a canonical form. An index whose output depends on them includes it
// in its name, so that it is rebuilt when they change.
func (o Options) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(o)) {
		parts = append(parts, name+"="+strings.Join(o[name], "+"))
	}
	return strings.Join(parts, ":")
}

package workload

import (
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Distribution is a distribution of non-negative numbers. In YAML, a plain number is a constant.
type Distribution struct {
	Type  string  `yaml:"type"` // "" (the constant Mean), "uniform", "exponential", "lognormal" or "pareto".
	Mean  float64 `yaml:"mean"`
	Sigma float64 `yaml:"sigma"` // The standard deviation of a lognormal's logarithm.
	Alpha float64 `yaml:"alpha"` // The shape of a Pareto distribution, whose scale is Min.
	Min   float64 `yaml:"min"`
	Max   float64 `yaml:"max"` // 0 means no upper bound.
}

// Constant returns the distribution that always yields value.
func Constant(value float64) Distribution { return Distribution{Mean: value} }

// UnmarshalYAML uses the callback form, which keeps the decoder's rejection of unknown fields.
func (d *Distribution) UnmarshalYAML(unmarshal func(any) error) error {
	var constant float64
	if unmarshal(&constant) == nil {
		*d = Constant(constant)
		return nil
	}
	type distribution Distribution
	*d = Distribution{}
	return unmarshal((*distribution)(d))
}

// Validate returns an error if the type is unknown, or lacks a parameter.
func (d Distribution) Validate() error {
	for _, parameter := range []float64{d.Mean, d.Sigma, d.Alpha, d.Min, d.Max} {
		if !isNonNegative(parameter) {
			return fmt.Errorf("%v is not a finite, non-negative number", parameter)
		}
	}
	if d.Max > 0 && d.Max < d.Min {
		return fmt.Errorf("max=%v is below min=%v", d.Max, d.Min)
	}
	switch d.Type {
	case "":
		return require(d.Sigma+d.Alpha+d.Min+d.Max == 0, "type is missing")
	case "uniform":
		return require(d.Max > 0, "a uniform distribution needs max")
	case "exponential":
		return require(d.Mean > 0, "an exponential distribution needs mean")
	case "lognormal":
		return require(d.Mean > 0 && d.Sigma > 0, "a lognormal distribution needs mean and sigma")
	case "pareto":
		return require(d.Min > 0 && d.Alpha > 0 && d.Max > 0, "a pareto distribution needs min, max and alpha")
	}
	return fmt.Errorf("type is %q, expected uniform, exponential, lognormal or pareto", d.Type)
}

// Sample draws one value, clamped to [Min, Max].
func (d Distribution) Sample(random *rand.Rand) float64 {
	var value float64
	switch d.Type {
	case "":
		return d.Mean
	case "uniform":
		value = d.Min + random.Float64()*(d.Max-d.Min)
	case "exponential":
		value = d.Mean * random.ExpFloat64()
	case "lognormal":
		value = d.Mean * math.Exp(d.Sigma*random.NormFloat64()-d.Sigma*d.Sigma/2)
	case "pareto":
		value = d.Min * math.Exp(random.ExpFloat64()/d.Alpha)
	}
	if d.Max > 0 {
		value = min(value, d.Max)
	}
	return max(value, d.Min)
}

// SampleInt draws one value, rounded to the nearest integer and at most limit.
func (d Distribution) SampleInt(random *rand.Rand, limit int) int {
	return int(min(math.Round(d.Sample(random)), float64(limit)))
}

// Rate is operations per second over time: linear between its points, and constant before the first and after the
// last. In YAML, a plain number is a constant rate.
type Rate []RatePoint

// RatePoint is the rate at a time since the start of the measured window.
type RatePoint struct {
	At   time.Duration `yaml:"at"`
	Rate float64       `yaml:"rate"`
}

// ConstantRate returns the Rate that is always perSecond.
func ConstantRate(perSecond float64) Rate { return Rate{{Rate: perSecond}} }

// UnmarshalYAML accepts a number or a list of points.
func (r *Rate) UnmarshalYAML(unmarshal func(any) error) error {
	var constant float64
	if unmarshal(&constant) == nil {
		*r = ConstantRate(constant)
		return nil
	}
	return unmarshal((*[]RatePoint)(r))
}

// Validate returns an error if a rate is out of range, or the points are out of order.
func (r Rate) Validate() error {
	for index, point := range r {
		if err := checkRate(point.Rate); err != nil {
			return err
		}
		if index > 0 && point.At < r[index-1].At {
			return fmt.Errorf("at=%v precedes the previous point's at=%v", point.At, r[index-1].At)
		}
	}
	return nil
}

// At returns the rate at offset.
func (r Rate) At(offset time.Duration) float64 {
	if len(r) == 0 {
		return 0
	}
	previous := r[0]
	for _, point := range r {
		if offset < point.At && point.At > previous.At {
			fraction := float64(offset-previous.At) / float64(point.At-previous.At)
			return previous.Rate + fraction*(point.Rate-previous.Rate)
		}
		if offset < point.At {
			break
		}
		previous = point
	}
	return previous.Rate
}

// Peak returns the highest rate.
func (r Rate) Peak() float64 {
	peak := 0.0
	for _, point := range r {
		peak = max(peak, point.Rate)
	}
	return peak
}

func isNonNegative(value float64) bool { return value >= 0 && !math.IsInf(value, 1) }

func require(condition bool, message string) error {
	if condition {
		return nil
	}
	return errors.New(message)
}

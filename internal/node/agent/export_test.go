package agent

// AfterStep returns the configuration with a function to call between steps.
func (c Config) AfterStep(f func(step string)) Config {
	c.afterStep = f
	return c
}

# A thousand real servers, and commands that do not wait for them all

Date: 2027-01-10

[experiments/scale](../../experiments/scale) runs the fleet.

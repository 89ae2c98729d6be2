# The API's schemas are flat, so that generated clients can read them

**Topic.** Gateways and clients.

**Decision.** The gateway's OpenAPI document has no `oneOf`, `anyOf` or `allOf`, and a test keeps it so. Metrics are served in
Prometheus's own text format. In both cases we follow what the common tools really read.

**Status.** In force.

**Key numbers.** Generated clients failed in three languages: Python threw on reading an answer after the money had moved, and
Java and TypeScript returned no receipt.

## The problem

The tests of generated clients, which also led to [a bound on amounts](money-below-2-53.md), found that a schema must be flat. `Request` was an `allOf` of a `oneOf`, and the generated Python
client threw on reading it, after the money had moved. Any optional object also became a `oneOf` with null. The
receipt had no schema, so the Java and TypeScript clients returned nothing for it. A test now refuses any
`oneOf`, `anyOf` or `allOf` in the document.

## Metrics

`promtool check metrics` reads Prometheus's own text format, in which a counter's help line ends in `_total`.
We served OpenMetrics, in which it does not. Every scraper reads the older format, so we serve that.

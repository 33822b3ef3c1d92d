// Derives rates and quantiles from two consecutive samples of /dashboard/data.

export const sumValues = (values) => values.reduce((sum, value) => sum + (value || 0), 0);

export const hasFailed = (card) => card.state === "suspected" || card.state === "dead";

export const hasMissedPoll = (card) => card.state === "active" && !card.fresh;

/** A drained card holds no records, and none can be placed on it. */
export const isInService = (card) => !hasFailed(card) && card.state !== "drained";

const mayGetPackets = (card) => card.state === "active" || card.state === "draining";

export function getStateClass(card) {
  if (hasFailed(card)) return "critical";
  return card.state === "active" && !card.slowness_reason ? "healthy" : "warning";
}

/** Interpolates within a bucket. Bucket k ends at 2^k microseconds, and the last is unbounded. */
export function computeQuantile(cards, fraction) {
  const bucketCounts = [];
  for (const card of cards) {
    card.bucketCounts.forEach((count, index) => {
      bucketCounts[index] = (bucketCounts[index] ?? 0) + count;
    });
  }
  let rank = fraction * sumValues(bucketCounts);
  for (const [index, count] of bucketCounts.entries()) {
    if (count > 0 && rank <= count) {
      const lowerBound = index === 0 ? 0 : 2 ** (index - 1);
      const upperBound = index === bucketCounts.length - 1 ? lowerBound : 2 ** index;
      return (lowerBound + ((upperBound - lowerBound) * rank) / count) / 1e6;
    }
    rank -= count;
  }
  return NaN;
}

function deriveCardRates(card, previous, intervalSeconds) {
  if (!card.fresh || !previous?.fresh || !(intervalSeconds > 0)) {
    return { ...card, packetRate: NaN, busyFraction: NaN, bucketCounts: [], verdictRates: [] };
  }
  return {
    ...card,
    packetRate: (card.packet_count - previous.packet_count) / intervalSeconds,
    busyFraction: Math.min(1, (card.busy_seconds - previous.busy_seconds) / intervalSeconds),
    bucketCounts: card.latency_buckets.map((count, index) => count - previous.latency_buckets[index]),
    verdictRates: Object.entries(card.verdict_counts).map(([verdict, count]) => [
      verdict,
      (count - (previous.verdict_counts[verdict] ?? 0)) / intervalSeconds,
    ]),
  };
}

/** `previous` is the last result, if any. A restarted card has no rates for one interval. */
export function deriveRates(sample, previous) {
  const previousCards = new Map(previous?.cards.map((card) => [card.incarnation, card]));
  const cards = sample.cards.map((card) =>
    deriveCardRates(card, previousCards.get(card.incarnation), sample.time_s - previous?.time_s),
  );
  const serviceCards = cards.filter((card) => card.role === "service card");
  const interfaceCards = cards.filter((card) => card.role === "interface card");
  // A sum that lacks a card which served during the interval would look like a fall in traffic.
  const measuredIncarnations = new Set(
    interfaceCards.filter((card) => Number.isFinite(card.packetRate)).map((card) => card.incarnation));
  const hasRates = measuredIncarnations.size > 0 && [...previous.interfaceCards, ...interfaceCards]
    .every((card) => !mayGetPackets(card) || measuredIncarnations.has(card.incarnation));
  const verdictRates = new Map();
  for (const [verdict, rate] of interfaceCards.flatMap((card) => card.verdictRates)) {
    verdictRates.set(verdict, hasRates ? (verdictRates.get(verdict) ?? 0) + rate : NaN);
  }
  const sumVerdictRates = (pattern) =>
    hasRates ? sumValues([...verdictRates].map(([verdict, rate]) => pattern.test(verdict) && rate)) : NaN;
  return {
    ...sample,
    cards,
    serviceCards,
    interfaceCards,
    verdictRates,
    point: {
      packetRate: sumVerdictRates(/./),
      acceptRate: sumVerdictRates(/^accept/),
      dropRate: sumVerdictRates(/^drop/),
      failureRate: sumVerdictRates(/^(refused|timeout)/),
      latencyP50: computeQuantile(interfaceCards, 0.5),
      latencyP99: computeQuantile(interfaceCards, 0.99),
      lagP50: computeQuantile(serviceCards, 0.5),
      lagP99: computeQuantile(serviceCards, 0.99),
    },
  };
}

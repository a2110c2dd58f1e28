import { expect, test } from "vitest";
import { RequestThrottle } from "../src/throttle.ts";

test("requests beyond the credits wait in order, and hold no open", () => {
  const throttle = new RequestThrottle();
  throttle.requestCredits = 1;
  const sentIds: number[] = [];
  for (const id of [1, 2, 3]) {
    throttle.scheduleCreditedRequest(() => {
      sentIds.push(id);
      throttle.unansweredRequestIds.add(id);
    }, false);
  }
  throttle.scheduleRequest(() => sentIds.push(4));
  expect(sentIds).toEqual([1, 4]);
  throttle.recordAnswer(1);
  throttle.sendHeldRequests();
  expect(sentIds).toEqual([1, 4, 2]);
});

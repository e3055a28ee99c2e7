# Approval by a second person

## Problem

One `admin` token could export every report, purge, give up the member's data, or mint another `admin`. Banks require two people for such steps.

## Options

These were compared by argument.

| option | result |
|---|---|
| queue the request, and run it when a second caller approves it | rejected: an export, a purge and a restore are thousands of requests that a client drives |
| two tokens in one request | rejected: one person would have to hand over a secret |
| an approval that is used up by one request | rejected: paging and retries would each need one |
| a grant of one action to one caller, until a time | chosen. It is stored in one replicated row, and also covers a nightly backup. |

An approval of `admin_token` names the token, and a restore of tokens needs it too: otherwise one edited backup would create a second identity.
Approvals can be written to a store that is behind, because its restore needs one.

## Why it is off by default

A new member has one token, `config`, and could not create a second `admin`. The setting is in `node.toml` and not replicated, so no token can turn it off.

## Limits

Two names need not be two people. The manual therefore advises single sign-on for every `admin`.

//! Two protocols on one listening address.

use nilhaven_manifest::NodeId;
use nilhaven_transport::{EndpointConfig, Event};

use crate::support::{AGGREGATOR, Authorities, MEMBER, OTHER_MEMBER, TestNode};

const SECONDARY_PROTOCOL: &str = "secondary/1";

fn start_primary_server(authorities: &Authorities) -> TestNode {
    TestNode::start(EndpointConfig {
        secondary_protocol: Some(SECONDARY_PROTOCOL),
        ..authorities.build_config(AGGREGATOR)
    })
}

fn build_secondary_config(authorities: &Authorities, local: NodeId) -> EndpointConfig {
    EndpointConfig {
        listen: None,
        protocol: SECONDARY_PROTOCOL,
        trust: authorities
            .build_trust()
            .with_role_filter(|peer| peer != OTHER_MEMBER),
        ..authorities.build_config(local)
    }
}

#[tokio::test]
async fn secondary_endpoint_has_its_own_connections_trust_and_runtime() {
    let authorities = Authorities::generate();
    let mut server = start_primary_server(&authorities);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(1)
        .enable_all()
        .build()
        .unwrap();
    let mut secondary_server = {
        let _guard = runtime.enter();
        TestNode::start(build_secondary_config(&authorities, AGGREGATOR))
    };
    server.endpoint.share_listener(&secondary_server.endpoint);

    let mut client = TestNode::start(authorities.build_config(MEMBER));
    client.connect(&mut server).await;
    let mut secondary_client = TestNode::start(build_secondary_config(&authorities, MEMBER));
    secondary_client.dial(&server);
    secondary_client
        .expect_event(Event::Connected(AGGREGATOR))
        .await;
    secondary_server
        .expect_event(Event::Connected(MEMBER))
        .await;
    secondary_client.send_text(AGGREGATOR, "secondary");
    secondary_server.expect_text(MEMBER, "secondary").await;

    let mut untrusted = TestNode::start(build_secondary_config(&authorities, OTHER_MEMBER));
    untrusted.dial(&server);
    untrusted.expect_no_event().await;

    runtime.shutdown_background();
    secondary_client
        .expect_event(Event::Disconnected(AGGREGATOR))
        .await;
    client.send_text(AGGREGATOR, "primary");
    server.expect_text(MEMBER, "primary").await;
}

#[tokio::test]
async fn connection_waits_until_the_secondary_endpoint_has_started() {
    let authorities = Authorities::generate();
    let server = start_primary_server(&authorities);
    let mut client = TestNode::start(build_secondary_config(&authorities, MEMBER));
    client.dial(&server);
    client.expect_no_event().await;
    assert_eq!(client.endpoint.get_dial_error(AGGREGATOR), None);

    let secondary_server = TestNode::start(build_secondary_config(&authorities, AGGREGATOR));
    server.endpoint.share_listener(&secondary_server.endpoint);
    client.expect_event(Event::Connected(AGGREGATOR)).await;
}

#[tokio::test]
async fn secondary_endpoint_passes_a_third_protocol_on() {
    const THIRD_PROTOCOL: &str = "third/1";
    let authorities = Authorities::generate();
    let start_third_node = |local| {
        TestNode::start(EndpointConfig {
            protocol: THIRD_PROTOCOL,
            ..build_secondary_config(&authorities, local)
        })
    };
    let listener = start_primary_server(&authorities);
    let secondary_server = TestNode::start(EndpointConfig {
        secondary_protocol: Some(THIRD_PROTOCOL),
        ..build_secondary_config(&authorities, AGGREGATOR)
    });
    let mut third_server = start_third_node(AGGREGATOR);
    listener.endpoint.share_listener(&secondary_server.endpoint);
    (secondary_server.endpoint).share_listener(&third_server.endpoint);
    let client = start_third_node(MEMBER);
    client.dial(&listener);
    third_server.expect_event(Event::Connected(MEMBER)).await;
}

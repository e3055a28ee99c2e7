//! Encrypted backups.

use nilhaven_crypto::FingerprintKey;
use nilhaven_crypto::storage::{DataKeyId, KeyPurpose, StorageKeys};

use super::*;

fn create_keys(key_byte: u8) -> StorageKeys {
    StorageKeys::new(FingerprintKey::from_bytes([key_byte; 32]))
}

pub async fn get_backup_key(
    State(member): State<SharedMember>,
    Json(request): Json<BackupKeyRequest>,
) -> Result<Json<BackupKey>, (StatusCode, Json<Problem>)> {
    let keys = create_keys(member.lock().key_byte);
    let id = match request.key_id {
        Some(text) => DataKeyId::from_hex(&text).unwrap(),
        None => (keys.generate_data_key(KeyPurpose::Backup, &mut rand::rng())).0,
    };
    let key = keys.derive_data_key(KeyPurpose::Backup, &id).map_err(|_| {
        let problem = Problem {
            field: Some("key_id".to_owned()),
            ..Problem::new(ProblemCode::InvalidRequest, "")
        };
        (StatusCode::UNPROCESSABLE_ENTITY, Json(problem))
    })?;
    Ok(Json(BackupKey {
        key_id: id.to_hex(),
        key: key.to_hex(),
    }))
}

#[tokio::test]
async fn the_encrypted_version_3_backup_restores() {
    let data = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/data");
    let [plaintext, encrypted] =
        ["backup-v3.jsonl", "backup-v3.encrypted"].map(|name| data.join(name));
    let [(source, expected), (destination, actual)] = [start_member().await, start_member().await];
    restore_backup(&source, &plaintext, None, 1, |_, _| {})
        .await
        .unwrap();
    restore_backup(&destination, &encrypted, None, 1, |_, _| {})
        .await
        .unwrap();
    assert_eq!(actual.lock().reports.len(), 2);
    assert_eq!(actual.lock().reports, expected.lock().reports);
}

#[tokio::test]
async fn only_a_plaintext_backup_shows_its_reports() {
    let (directory, (client, _)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    let shows_reports =
        || String::from_utf8_lossy(&fs::read(&path).unwrap()).contains("identifiers");
    assert!(!shows_reports());
    create_backup(&client, &path, BackupEncryption::Plaintext, |_| {})
        .await
        .unwrap();
    assert!(shows_reports());
}

#[tokio::test]
async fn another_member_needs_the_keys_of_a_backup_and_does_not_replace_it() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    let (contents, reports) = (fs::read(&path).unwrap(), member.lock().reports.clone());
    member.lock().key_byte = 1;
    let result = create_backup(&client, &path, BackupEncryption::StorageKey, |_| {}).await;
    assert!(
        matches!(result, Err(ImportError::DestinationKeyMissing { .. })),
        "{result:?}"
    );
    assert!(fs::read(&path).unwrap() == contents);

    member.lock().reports.clear();
    for keys in [None, Some(&create_keys(2))] {
        let error = restore_backup(&client, &path, keys, 1, |_, _| {})
            .await
            .unwrap_err();
        let key_id = create_keys(0).get_current_id().to_string();
        assert!(error.to_string().contains(&key_id), "{error}");
        assert!(member.lock().reports.is_empty());
    }
    restore_backup(&client, &path, Some(&create_keys(0)), 1, |_, _| {})
        .await
        .unwrap();
    assert!(member.lock().reports == reports);
}

#[tokio::test]
async fn a_damaged_encrypted_backup_restores_nothing_and_still_protects_its_other_reports() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    let (contents, reports) = (fs::read(&path).unwrap(), member.lock().reports.clone());
    let mut altered = contents.clone();
    altered[1000] ^= 1;
    for (damaged, intact_id) in [
        (&altered[..], "r999"),
        (&contents[..contents.len() - 1], "r1"),
    ] {
        fs::write(&path, damaged).unwrap();
        member.lock().reports.clear();
        let result = restore_backup(&client, &path, None, 1, |_, _| {}).await;
        assert!(
            matches!(result, Err(ImportError::DamagedBackup { .. })),
            "{result:?}"
        );
        assert!(member.lock().reports.is_empty());

        let replace_backup = || create_backup(&client, &path, BackupEncryption::StorageKey, |_| {});
        member.lock().reports = reports.clone();
        member.lock().reports.remove(intact_id);
        let result = replace_backup().await;
        assert!(
            matches!(result, Err(ImportError::BackupHasMissingReport { .. })),
            "{result:?}"
        );
        member.lock().reports = reports.clone();
        replace_backup().await.unwrap();
    }
}

#[tokio::test]
async fn any_node_with_the_storage_key_suffices() {
    let (directory, (client, member)) = (TempDir::new().unwrap(), start_member().await);
    let path = create_backup_file(&directory, &client).await;
    let mut urls = vec![client.nodes()[0].url().to_owned()];
    for _ in 0..2 {
        let (other_client, other) = start_member().await;
        other.lock().key_byte = 1;
        other.lock().reports = member.lock().reports.clone();
        urls.push(other_client.nodes()[0].url().to_owned());
    }
    // Each client starts at a random node.
    for _ in 0..12 {
        let client = Client::new(ClientConfig::new(urls.clone(), "token")).unwrap();
        let summary = restore_backup(&client, &path, None, 4, |_, _| {}).await;
        assert_eq!(summary.unwrap().reports.duplicates, 2497);
    }
}
